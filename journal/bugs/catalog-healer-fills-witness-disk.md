# catalog-healer-fills-witness-disk: the leader filled a worker's disk with a copy that could not fit

- **Found by:** a tester, a model.
- **How it showed:** The worker was the witness, could then store no note, and no write was acknowledged again.
- **Cause:** Nobody compared a newcomer's room with the catalog's size.
- **Fix:** No write needs a worker any more. A stand-in must pass a synced write and have room for twice the catalog and 48 MiB, before the dead member is removed. `catalog add` and `replace` ask for room for the catalog.
- **Test:** `HealingTest.aWorkerThatCannotWriteTakesNobodysPlace`, which has a disk that fails. The sizes are tried only by the case, on a small file system, with its wait for a permit left out.
- **Cost:** None.
