# A merge did not use a sound spare snapshot

Case `ops-merge-ignores-spare-snapshot`. Found by a tester, which is a model.

**How it showed.** One flipped bit in a returning disk's index left seven results 404, and the copy stuck.

**Cause.** Only a founding called `Copy.mend`.

**Fix.** A merge goes through the same `LocalCopyManager.inspectOrMend`. A snapshot that a crash left under its temporary name also returns if its place holds no index.

**Test.** `DamagedLeftoverTest`.

**Cost.** Mending writes to the copy, so on a disk that takes no write only its log is merged, and it stays.
