# engines3-shared-times-scaled-twice

**Found by** a developer (a model), in reading the code. It was shown on `Composer`, not on the real programs.

**How it showed.** A composition took over another run's failing `leads to` that lacked its trace. All bounds were multiples of 10, and its answer so far gave 90,000 for a wait of 9,000.
That would have stood if the run had ended before it judged the claim again. Whether the claim holds was right.

**Cause.** A composition works in the longest unit of time that fits, and multiplies all times as it shows them. The other run's verdict was already in the task's unit.

**Fix.** `ScaledSharing` turns such verdicts into the composition's unit.

**Test.** `ScaledSharingTest`, seen to fail before.

**Cost.** None.
