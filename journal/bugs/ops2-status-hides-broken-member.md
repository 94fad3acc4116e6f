# `status` showed a member as sound that could not open its copy

Case `ops2-status-hides-broken-member`, found by a tester that is a model.

- **How it showed:** The member held no new write, and `down` was empty.
- **Cause:** A session with its worker counted as a sign of life of its copy.
- **Fix:** It is down once the catalog's calls to it have failed for 10 s. The new list `broken` tells it from a member that has moved.
- **Test:** `MemberNodesTest.aMemberThatCannotOpenItsCopyIsDownThoughItsNodeWorks`.
- **Cost:** A member that takes longer to open a large copy shows as down meanwhile.
