# Jobs were dealt by the size of their files

Found by a tester that is a model.

- **How it showed:** a night of models that fit only one by one was read all at once, again and again. With the node's own room, such revisions stayed in `preparing` and were marked `STALLED`, while another node had room.
- **Cause:** only the node knew what a model weighs once read.
- **Fix:** a driver reports its weight and its node's room. An owner's next model is taken to weigh what its last did. Until one is weighed, a node gets only two more of them than it has cores. A job that a full node has kept unread for 10 s is taken back.
- **Test:** `StarvationTest.aNightOfModelsThatFitOnlyOneByOne...`. The simulated engine now reports weights, as the real one does.
- **Cost:** a night's first jobs go out in two steps.
