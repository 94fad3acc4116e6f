# Another cluster's folder took over if both were of 0.3.0 or earlier

The rest of KL6, found by a fixer that is a model. It has no case.

- **How it showed:** The other cluster's copy was the later one, so the upgraded catalog started from it, and showed its jobs.
- **Cause:** Those releases' labels have only addresses.
- **Fix:** Each copy tells the founder the 64 least fingerprints of its jobs. One without a certificate is no start if most nodes' current copies share jobs with each other, and none with it.
  It is then a leftover: merged if it shares any job after all, and listed otherwise. Copies that are set aside have no vote, since former members would outvote a present one with expired jobs.
- **Test:** `UnknownPastTest.aForeignFolderThatIsOfAnEarlierReleaseTooIsLeftOut`. Its keys now have the prefix of real jobs, and it also demands the own job.
- **Cost:** Two own disks that are older than all jobs, and return just at that upgrade, outvote a single present one. `catalog accept` then brings its jobs.
- **Left:** Lists are still exchanged first, so the other folder's members may win, and stall the catalog or make it smaller. If that folder was a recovered catalog of one, and starts before the others, it waits for nobody and serves.
  One copy against one has no majority.
