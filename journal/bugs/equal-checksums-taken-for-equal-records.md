# A merge took records with one checksum for equal

Known to the project, and listed again by a reviewer, which is a model.

**How it showed.** It was never seen. Once in 2^32, a different record would have been dropped.

**Cause.** Only length and CRC were compared.

**Fix.** A new leader skims by fingerprints, as before, and serves. It then compares the records' bytes, and only that second pass releases a copy.

**Test.** `LeftoverExchangeTest.aValueWithTheFingerprintOfAnotherIsNotTakenForIt`, with a real collision.

**Cost.** After a full restart, each member sends the leader its records of jobs and endings, though no results or files. The catalog serves meanwhile. That was not timed.

**Rejected.** A strong digest in the index changes the snapshot's format, and does nothing for the copies that exist.
