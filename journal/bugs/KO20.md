# A killed check left a temporary folder

Case `KO20`. It was a known issue, first shown by a tester, which is a model.

- **How it showed:** Without a writable `--data`, its folder of checkpoints stayed for ever.
- **Cause:** Only its own process deleted it.
- **Fix:** The next `ScratchFolder` deletes those whose marker no process has locked. Such a check still cannot resume, as its warning says.
- **Test:** `ScratchFolderTest`
- **Cost:** None.
