# K18: owners stopped in different rounds after a wait had run out

- **Found by:** a model, in the simulation. It showed again when the fix of disk-checkpoint-on-one-node moved the simulation's
  random draws, and seed 46 of `HoldingTest` met it.
- **How it showed:** Two owners waited 5 s a hop in a round that the third never began.
- **Cause:** An owner whose wait runs out lacks the late owner's count of holds, and so begins a round before which the other holds.
- **Fix:** The end of a stage tells how many holds its sender knows to be over. An owner that holds, and sees from that count that it is waited for
  in vain, passes the round on without expanding. It does not do so for an owner that has merely been told to go on sooner.
- **Test:** `HoldingTest`, with the same seeds, now also with scouts. Without the fix seeds 46 and 51 fail.
- **Cost:** A number in each end of a stage. It was shown in the simulation only.

Of 1,500 seeds, seven still end with different last rounds. That is no bug. In all seven the search outgrew its encoding, and its workers were dismissed in the middle of a round, with all that they held. The test's table has no column
for the start, so it kept their rounds. With the table cleared at each new encoding, none of the 1,500 differs, and all answers were right either way. Rounds only order the work: a count rests on the cuts. An earlier guess was that
a message was on its way.
