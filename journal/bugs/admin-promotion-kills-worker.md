# Promoting a worker whose next port was taken ended it

Case `admin-promotion-kills-worker`. A known lead, shown by the tester `admin`, which is a model: the new member exited with "cannot serve HTTP", and again at its next start.

**Cause.** A node opens its HTTP port only when it becomes a member, and a failure there ended the process.

**Fix.** A node that its connection file does not list stays a member, logs the cause and tries the port every 5 s. One that starts as a listed member still fails at once.

**Test.** `LocalClusterTest.aWorkerWhoseNextPortIsTakenSurvivesItsPromotion`.
