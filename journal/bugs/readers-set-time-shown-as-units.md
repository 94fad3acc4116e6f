# `--set BAKE=50s` was reported as "With BAKE=500"

**Found by** a tester, a model. It showed in the text report, and in the names of JUnit suites and trace files.

**Cause:** a result had its constants only in whole units, and no unit.

**Fix:** a result also has `times`, as they were written, and every text takes those first. Keeping the model's unit instead would not do: `--set` also takes plain numbers, and a faulty model has no unit to read.

**Tests:** `SweepTest.timesAreNamedAsTheyWereWritten`, and `SetConstantsTest.theResultOfAJob…` on a cluster.

**Cost:** one more field in results. Suites and trace files of such values change their names. Results of earlier releases still show units.
