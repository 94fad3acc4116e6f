# A merge took records with one checksum for equal

Known to the project, and listed again by a reviewer, which is a model.

**How it showed.** It was never seen. Once in 2^32, a different record would have been dropped.

**Cause.** Only length and CRC were compared.

**Fix.** A copy is released only once the records' bytes were compared. For over 2,048 records, a new leader first skims by fingerprints, and compares while it serves.

**Test.** `LeftoverExchangeTest.aValueWithTheFingerprintOfAnotherIsNotTakenForIt`, with a real collision.

**Cost.** After a full restart, each member sends the leader its records of jobs and endings, though no results or files. The catalog serves meanwhile. That was not timed.

**Rejected.** A strong digest in the index changes the snapshot's format, and does nothing for the copies that exist.

**Wrong guess.** At first every copy got two passes. The second writes to the log just after a leader begins to serve, and two tests that count on a quiet log failed under load.
