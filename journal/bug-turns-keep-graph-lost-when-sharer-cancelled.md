# A `--keep-graph` job keeps no graph if the job whose run it joined is cancelled

Case `turns-keep-graph-lost-when-sharer-cancelled`. Found by the tester `turns`, which is a model. 22f48e5 does not have it.

**Open.** It came with the fix of `core-options-split-shared-task`. `Runs.finish` credits the run to the job that is left, so its reply is not `shared`, and `ClusterRunner` asks
again only after a shared one. To try: let the reply say whether the run itself was asked to keep its graph. If that fails, undo the sharing across this option, since the earlier bug cost only time.

It has no test yet.
