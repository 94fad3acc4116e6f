# An output drove the plant before it was written

A model found it as a tester, and another fixed it.

**How it showed.** A `QX` with `OUT = TRUE` and no REQ cooled the machine.

**Cause.** The plant read the block's own input variable. So it did for an adapter of the top block.

**Fix.** It reads a copy that starts at 0 and that a request writes. The case's premise is only half right: by its source, FORTE 3.1.0 also writes the pin on INIT (`COutputFB::onHandle`). So a connected INIT writes it. An unconnected one is our assumption and has no known time, so both cases are checked, and the case fails by the second. Our build of FORTE has no `QX`, so this was read and not run.

**Tests.** `BlockOutputsTest`.

**Cost.** One more start if such an output has a value other than 0.
