# A spread job lost its verdict after two crashes

Case `turns-spread-confined-loses-verdict`. Found by the tester `turns`, which is a model. 22f48e5 does not have it.

After two losses `Suspicion` confined a `--spread 5` run to one node and then two, and the second lack of memory was final.

The fix of `core-spread-fails-while-nodes-reboot` lets it grow while nodes are missing, and the case passes with it. With ample memory the run still stayed on one node to its end.

**Fix.** Silent losses no longer take nodes from a spread run: it gets the plain nodes and as many members as make up its number. One that is narrowed all the same, because a node broke down or keeps
restarting, is marked so (`Attempt.narrowed`). A lack of memory is then never final for it, and once it is cleared its search is suspended and resumes on all its nodes.

**Tests.** The three `aSpreadTask…Nodes…` tests of `OrdinaryFaultsTest`. The case, whose model has an `AG EF`, passes with 44m and with 300m; there it restarts on five nodes each time.

**Cost.** One checkpoint and restore to get the nodes back.
