# The value of a subapplication's pin waited for an event

A model found it as a tester, and another fixed it.

**How it showed.** A heater saw 0 for 200.

**Cause.** The pin was a source that had to be sampled, though 4diac deploys it as a parameter.

**Fix.** `Wiring` writes the outermost input's value into the block, and makes no connection from a pin that nothing feeds.

**Tests.** `BlockWiringTest.theValueOfASubapplicationsPinIsWrittenToTheBlockBehindIt`, `RecordedNetworksTest`.

**Cost.** None known.
