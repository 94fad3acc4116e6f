# `--fail-fast` did not stop a model with a planned end

Case `front-fail-fast-off-with-planned-end`, found by a tester (a model).

- **How it showed:** With any `allow deadlock in` or `allow no_standstill in`, the search went past a violation.
- **Cause:** The engines could not tell a planned end from a finding, so the driver switched the option off.
- **Fix:** The driver names the goals of each task that may be no findings (`CheckOptions.passedOver`), and the search stops at any other.
- **Test:** `FindingsTest.failingFastStopsAtAViolationBesideWhatIsAllowed` and `failingFastPassesAPlannedEnd`.
- **Cost:** A standstill in a configuration that leads to a planned end is still judged only when its task has ended.
