# One kill of a member's child stranded its jobs while another member was down

Found by a tester, a model, on the day that [members got their children](../members-work-in-a-child.md). It was in no release.

- **How it showed:** with one of three members down, the child under a search was killed once. The job then waited for ever beside two idle members.
- **Cause:** a member reports each end of its child as a breakdown. After a breakdown, `CrashAttribution` lets no member run the work while one is down. That rule spares the catalog, which the end of a child does not touch.
- **Fix:** if all that has broken down under the work are children, and their members have replaced them, it may run in members' children. The pauses and the limit of 30 stay.
- **Not chosen:** to treat every child as a plain node. Work that ends whole members would then be spread over all of them again.
- **Test:** `MembersWorkTest.aJobOutlivesTheEndOfAChildWhileAnotherMemberIsDown`.
- **Cost:** none known. As with all members up, the work has as few members as it needs until it has made progress.
