# rota-spread-waiter-blocks-other-owner

Found by a tester that is a model; a regression since 22f48e5. Ann's spread task waited for the memory that her other one held, and Bob's tiny spread task waited behind it for up to ten minutes, although the nodes had room.

**Cause.** `SpreadRuns.start` puts a starving run first, whatever its owner runs, and stopped when that found no room.

**Fix.** Owners who run fewer spread tasks pass it, until a search has given way to it. Nobody passes an owner who runs none, so the waiter still gets its turn.

**Test.** `StarvationTest.aSpreadTaskThatWaitsForItsOwnersOtherOneHoldsUpNoOtherOwnerAndStillGetsItsTurn` failed before. The case passes.

**Cost and limit.** The waiter may wait one more turn, for a task that passed it. An owner who runs as many spread tasks as the waiter's owner still queues behind it.
