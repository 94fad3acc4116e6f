# Jobs that crashed their nodes took most members down

Found by testers, who are models, in simulations. It was a known issue.

- **How it showed:** revisions that each crashed a member stalled the catalog until a restart. One job did so under eight nodes, with `--spread`, for memory, or when its nodes stayed down.
- **Cause:** jobs ran in the catalog's process, and no placement can know the first crash in advance.
- **Fix:** [members work in a child process](../members-work-in-a-child.md).
- **Test:** `WorkProcessTest`, which finds no child to kill without the fix, and `MembersWorkTest`.
- **Cost:** a second JVM on each member, and a relay for what other nodes send to it.
- **Still open:** a job that ends a member's whole container or machine, and one that has the kernel kill plain workers so slowly that it is never given up.
