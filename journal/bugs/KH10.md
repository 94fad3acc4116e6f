# With properties and about 2.5 MB of memory, a check did not end

Case `KH10`. Found by a model that read the project's records.

- **How it showed:** Twelve claims on 334,385 states had no answer after five minutes. The sweep of limits in `LocalExplorerTest` skipped 2 to 6 MiB.
- **Cause:** There were three. A collection held two pages of 256 kB however few sets were live, so memory ran out. The search then began again with slices 6 and 36 times as fine, over 2,000 of them, although a slice took a hundredth of the memory. And each turn collected the sets of every slice, which is quadratic in their number: nine tenths of the time.
- **Fix:** A page takes at most an eighth of the room, and 32 kB at least. Slices are not made finer than 1,024 states. A collection looks only at the slices in memory.
- **Test:** The sweep skips nothing again. `PageRangeTest` and `SpilledShardsTest.onlyALargeSliceIsCutFinerForASearchBackwardsThatLackedRoom` hold the first two. Only the time of the sweep shows the third.
- **Cost:** The sweep takes some minutes on a busy machine. With 2 MiB of room or more, pages are as before.
- **What failed, or is left:** An earlier look took it for mere slowness. With the third fix alone, 2.5 MB still gave no answer in 200 s. Now 2 MB give one in one to two minutes, and less is refused.
