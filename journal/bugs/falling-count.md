# The count fell, and work was done again, with no fault

Seen by a tester (a model): 13.5 million states, and then 11.3 million.

- **Causes:** A deep search that got a second core went back to its last checkpoint, which can be minutes old. The count also fell at each other new start within an attempt: with a wider encoding, more nodes, or the disk.
  And a wave during a move could count states twice. Which of these the tester saw is not known.
- **Fix:** The deep search saves a checkpoint first, and changes to stretches once that is committed. An attempt shows the largest count that it has had outside of moves.
- **Tests:** `ScoutingTest.aSearchThatGetsMoreCoresSavesItsWorkFirst`, `ProgressTest`.
- **Cost:** One more checkpoint. The count stands still while a search catches up.

A young search still starts from the beginning, since that drops a few seconds and is quicker than saving. The count still falls when a new attempt resumes after a fault or a lack of memory, as the manual says.
