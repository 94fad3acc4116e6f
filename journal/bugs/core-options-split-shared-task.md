# Options that change no answer split a shared task

Case `core-options-split-shared-task`, found by a tester (a model).

- **How it showed:** Three jobs of one model, which differed in `--checkpoint-every` and `--keep-graph`, had three runs.
- **Cause:** A run was named by all its options.
- **Fix:** It is named by `CheckOptions.decisive`. A job that wants the graph, and has joined a run that kept none, asks again under another name.
- **Test:** `ClusterRunnerTest`.
- **Cost:** The first job's interval between checkpoints holds for the shared run.

`--max-states` and `--fail-fast` still separate runs that are under way, and the manual now says so: a job that joined a run without its limit would not stop.
