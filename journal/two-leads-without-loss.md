# Two leads on the catalog that lose nothing

A fixer, a model, followed these from the [third checks](third-checks-of-0.6.0.md), by reading and with tests. Neither changed the code.

## A merge deletes a member's current copy

A member that cannot make its seed, as when the lender is slow, gives up its current copy where it lies. From then on no run starts on it, and it is a leftover like any other.
It is deleted only after it was read whole, and after a write of the leader has reached a majority. If the member's next try comes first, the folder's name means a new copy, and the deletion does nothing: both take one lock.
A founding that had chosen the deleted copy breaks, and the next starts from the group that merged it. `AbandonedCopyTest` holds both orders.

## A follower's note lacks the last commit

That is so until the leader's next call. But a member resumes by the note's `log`, which is raised before each reply. The `committed` write only serves to stop a founding if every copy lacks it.
An acknowledged write is on a majority of the disks, and a founding reads all. So while only a minority is lost or goes back, no note is needed: `ResumptionTest.theLastWriteSurvivesThoughItsFollowersNoteLacksTheCommit`.

Beyond the promise, the loss can be silent. All members must stop within a heartbeat of the write, every disk that had it must go back to just before it or be lost, and the leader must lose its note or its disk.
To go by `log` there would stall the catalog for one older disk whose last entry was never committed, which the promises forbid.
