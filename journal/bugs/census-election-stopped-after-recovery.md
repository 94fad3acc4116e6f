# After a recovery the source sometimes restarted with "its election has stopped"

A lead of a tester, shown by a fixer; both are models. It was shown only in one process, in 4 of 116 recoveries with quick elections.

- **How it showed:** The first leader came about 7 s late. Nothing was lost.
- **Cause:** A paused follower still turns candidate. `Elections.resume` makes it follow again by asking for its own vote. Ratis reads the empty `votedFor` that each start wrote as a vote for another,
  and refused that in the same term. A floor is usually in a later term, but not within a second of a recovery.
- **Fix:** Each start stores a vote for the member itself. Others get no vote in that term, as before.
- **Test:** `ResumedElectionTest`.
