# A trigger with `or` needed all its stations at once

Case `open-trigger-with-or-needs-all-stations`. Found by a reader that is a model.

- **How it showed:** `a or b or ... leads to q` over eighteen unlike dryers stayed open, though each part was proved at once.
- **Cause:** Each slice had every station that the trigger reads.
- **Fix:** The trigger is split by stations, whether it is a condition or a step, and each part gets slices of its own. The bound is the largest, and for `after` the smallest. Whether it is a cycle comes from the whole trigger.
- **Test:** `OpenVerdictsTest.aWaitThatBeginsAtAnyOfManyStationsIsBounded`.
