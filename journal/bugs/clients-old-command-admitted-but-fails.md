# The command of 0.4.0 called passing jobs failed

Case `clients-old-command-admitted-but-fails`. Found by a tester, which was a model.

- **How it showed:** It could not read a new kind of warning, or a new phase.
- **Cause:** Only commands before 0.4.0 were told to upgrade.
- **Fix:** The command now names itself as its user agent, and the bulk routes give 406 to the JDK's client as it comes.
- **Test:** `MisreadJobsTest.anEarlierCommandIsRefusedAndToldWhy`.
- **Cost:** The command of 0.5.0 is refused too, since its requests are the same. It has wrong passes of its own, and sends credentials.
- **What failed, or is left:** An old `status` or `cancel` uses the public routes, where it looks like any Java program, and is still served.
