# A command read one model a core

Case `clients2-sorting-large-nets-fills-heap`. Found by a tester, which is a model.

- **How it showed:** On 32 cores, a check of large nets ended with "out of memory" before its first verdict.
- **Cause:** To find libraries, each core read a whole file. Packing, the early parse of `submit`, decoding and local reading also went by the cores.
- **Fix:** A net is told by its first bytes. All those steps take one model for each 512 MiB of heap (`ModelsAtOnce`). `Submitter` weighs all files of a model and of the old one. A file that is too large to sort counts as a model, and costs only its own verdict.
- **Test:** `LongNightTest.largeNetsAreNotReadOneACore`, seen to fail before.
- **Cost:** With a heap under 1 GiB, models are read one at a time.
- **What failed or was set aside:** A file's size says little of what it takes to parse: instances multiply a module, and a net may be gzipped.
