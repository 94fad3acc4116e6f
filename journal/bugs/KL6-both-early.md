# Another cluster's folder took over if both were of 0.3.0 or earlier

The rest of KL6, found by a fixer that is a model. It has no case.

- **How it showed:** The other cluster's copy was the later one, so the upgraded catalog started from it, and showed its jobs.
- **Cause:** Those releases' labels have only addresses.
- **Fix:** Each copy tells the founder the 64 least fingerprints of its jobs. One without a certificate is no start if most nodes' current copies share jobs with each other, and none with it.
  It is then a leftover: merged if it shares any job after all, and listed otherwise. Copies that are set aside have no vote, since former members would outvote a present one with expired jobs.
- **Test:** `UnknownPastTest.aForeignFolderThatIsOfAnEarlierReleaseTooIsLeftOut`. Its keys now have the prefix of real jobs, and it also demands the own job.
- **Cost:** Two own disks that are older than all jobs, and return just at that upgrade, outvote a single present one. `catalog accept` then brings its jobs.
- **Left:** Lists are still exchanged first, so the other folder's members may win, and stall the catalog or make it smaller.
  One copy against one has no majority.

## If it starts before the others

- **How it showed:** A folder that was a recovered catalog of one waited for nobody, and served.
- **Cause:** It took the connection file's other nodes for members that its recovery had left out.
- **Fix:** A list that has not run under this certificate waits for every node that the file names. Before, only a new secret had that rule.
- **Wrong guess:** It is not enough to take those nodes out of the converted label. The first of them that answers brings a list that has seen the rest.
- **Test:** `UnknownPastTest.norIsItTakenIfItStartsBeforeTheOthers`, now unmarked. It starts the others too, and also demands the own job.
- **Cost:** A recovered catalog of 0.3.0 or earlier waits if it is upgraded with the connection file from before its recovery, against the first step of every upgrade. The rewritten file or `catalog recover` ends that.
  A test demanded that it serve, on the very input of this bug. It now tries both remedies.
