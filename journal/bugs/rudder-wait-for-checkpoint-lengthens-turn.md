# A wait for a checkpoint's holders tripled a task's turn

Case `rudder-wait-for-checkpoint-lengthens-turn`, found by a tester that is a model. It came with the fix of `hub-task-on-disk-gains-nothing-in-its-turns`.

- **How it showed:** After both holders of a checkpoint died, another owner's job of 2 s took 90 s.
- **Cause:** The 30 s wait counted as restoring, and a task searches for three times as long as it restored.
- **Fix:** Restoring counts only as far as the former attempt's took too.
- **Test:** `TurnMeterTest`. This case and the earlier one pass.
- **Cost:** A task that is slow to restore gains little in its first turn after a suspension. Two such waits in a row still count.
