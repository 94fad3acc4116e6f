# An event's destinations were queued in the order of the connections

A model found it as a tester, and another fixed it.

**How it showed.** A race passed that FORTE loses once the IDE has deployed it.

**Cause.** That order is only a composite's. The earlier runs on FORTE had not been deployed as the IDE does it.

**Fix.** `Wiring.deployedInputs` numbers the inputs as `ResourceDeploymentData` visits them. Without mappings it takes the order of the blocks.

**Tests.** `RecordedNetworksTest`.

**Cost.** Results of applications and subapplications with a fan-out may change.
