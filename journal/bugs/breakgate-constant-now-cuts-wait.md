# A wait was cut between a constant and its value

Case `breakgate-constant-now-cuts-wait`. Found by a tester, which is a model. It was never released.

- **How it showed:** A response of 9 passed `within 7`, if one mode wrote `>= one` and the other `>= 1`. 0.5.0 found it.
- **Cause:** The fix for namesakes compared properties as written. Its author took the manual's "same text" as leave to do so, though that turns a failure into a pass.
- **Fix:** Each property's constants become their values before it joins a family. The manual says so.
- **Test:** `PropertyNamesTest.aWaitCarriesOverFromAConstantToItsValue`.
- **Cost:** None.
