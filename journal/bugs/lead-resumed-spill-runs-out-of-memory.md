# A search on disk could run out of memory as it resumed

Found by a model: in a run of the case `history-restore-spins-forever`, one job in six failed with `out of memory: the limit of 14 MiB is reached` after its third kill.
That run's logs were gone. With `MEMORY=9m` the case's first job failed with the same message, and a build with more logging showed the cause below.

**Cause.** A resumed search sorts its whole checkpoint through the tables of one slice, which keep the sets of all that they pass on. When they got large the slice was split, though it held little itself.
After a few such splits it had one marking. That cannot be split, so nothing ended its turn, and the lack of memory was final.
A loop of snapshots and restores of the case's model, on one `SpilledShards`, showed slices of one marking in many restores. With 10 MiB, 3 of 40 restores failed so; with 14 MiB, none of 78.

**Fix.** Where `Swapper` gave up, it now takes the turn again with half as many unsorted batches, down to one. A search that did not fail before does just what it did.

**Test.** `SpilledShardsTest.aSliceThatCannotBeSplitTakesInFewerBatchesAtATime` failed before. A snapshot that had failed in the loop now restores and ends with 11,179,707 states.
The loop then made about 90 restores with 9 and 10 MiB; it halved ten times and never failed. The case with `MEMORY=9m` completed two jobs under ten kills.

**Wrong guesses.** A composition that took the memory (a spread task has none), and memory left over from the restore's first try.

**Cost.** None. The needless splits remain, and cost only time.
