# An event with many receivers ended nodes

**Found by** a model, and confirmed by another.

**How it showed.** One sender and 28 receivers, each with a choice of two transitions: 2 states, and 2^28 edges from one. On three
nodes with `--memory 256m`, `check --no-reuse` filled the Java heap and ended two nodes, and with them the catalog.

**Cause.** `StepMemory` listed all steps of a situation as small objects, up to 2^24 of them, and remembered thousands of such lists.
The kernels also wrote one successor for each step of a whole block of states, however few of them differed.

**Fix.**
- Lists over 2 KiB share 16 MiB for each thread. One that does not fit is only counted, and its steps are made one at a time for each
  state. Steps share their effects, so a list takes about a sixth of the room.
- `StateBuffer.thinIfCrowded` drops repeated successors once there are 2^20 words of them, and keeps the order. Edges are counted apart.
- A state with very many steps is held to the limit of 2^24 edges before its successors take room.

**Test.** `WideStepsTest`. Its four cases of room were seen to fail without the fix.

**Wrong guess.** The limit was thought to be missing from the manual. It was there, but spoke only of concurrent steps.

**Cost.** A list that does not fit costs a few microseconds a step in every state that has it. With a heap of gigabytes it used to be
remembered, so such a model can be slower there. 13 receivers in 40 configurations took 36 s against 10 s, in one run on a busy machine.

**Open.** A tester, which is a model, saw both on real processes. No node died in its runs.
- The different successors of one block lie in one array on the heap that `--memory` does not count. 19 receivers with wide states fail with "Java heap space". `WideStepsTest.stepsToManyStatesTakeLittleRoomAtOnce` is expected to fail.
- Lists of up to 2 KiB are not charged to the room. 64 modes of 16 sensors brought heaps to about 900 MB with `--memory 128m`, as before the fix. This has no test.
