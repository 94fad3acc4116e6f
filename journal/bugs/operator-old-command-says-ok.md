# An earlier command said ok for a failure that it cannot read

Case `operator-old-command-says-ok`, found by the tester `operator`, which is a model.

- **It showed:** The 0.1.0 command exited 0 for a failed property. All earlier commands would do so for `undecided`.
- **Cause:** They ignore unknown fields, and the API served them without knowing their release.
- **Fix:** They send no release, so `EarlierCommands` knows them as the JDK's client without an `Accept` header, which today's command sends. Only what they would misread is withheld: 406 for a result that they wait for, a `refused` result in bulk replies, and one more verdict in a list. Refusing them everything would have broken all Java programs that use the API. Tried with all four released commands on a running cluster.
- **Test:** `MisreadJobsTest.anEarlierCommandGetsNoResultThatItWouldCallOk`.
- **Cost:** 0.2.0 cannot be told from 0.1.0, so it also gets exit 3 instead of 1 where only a property fails. A Java program that uses the API must send `Accept`. A proxy that adds `Accept` hides an earlier command. A member scans each result once more for such clients.
