# One timeline filled a member's heap

`clients-timeline-kills-member`. Found by the tester of the clients, which is a model. The member lost the lead, and exited.

- **Cause:** All steps times all changed places were built as objects, and then as one string.
- **Fix:** `Timeline` writes a step at a time, in turns with other large replies, and ends when the client goes. The result is decoded from its compressed bytes with each name held once. A request that runs out of heap gets 503.
- **Test:** `RepliesTest.aTimelineThatNoHeapCouldHoldIsSentAsItIsMade`, which was not run without the fix since it would fill the heap; the case shows that.
- **Cost:** A member's one turn for timelines lasts until the reply is sent, so a slow reader of a large one makes others get 503 there.
- **Left:** the member still reads the whole model for a timeline. The page may be too slow for a timeline of hundreds of megabytes.
