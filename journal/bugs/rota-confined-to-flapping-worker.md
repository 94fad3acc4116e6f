# rota-confined-to-flapping-worker

Found by a tester that is a model. A task that had lost a member was given again and again to the only worker, which kept crashing, while two members idled.

**Cause.** Losses of two origins confine work to plain nodes, and `Suspicion.blame` shunned nothing once it was confined.

**Fix.** Confined work shuns an origin that is lost twice in a row, if no node broke down under it and no other origin is shunned. Without that last condition, work that silently ends two workers would, by reading, shun both and move to the members.

**Test.** `OrdinaryFaultsTest.aTaskThatLostAMemberDoesWithoutTheOnlyWorkerIfThatKeepsCrashing` had six attempts on the worker before. The case passes. A form in which the worker lives for 70 s passed without the fix too, and was dropped.

**Cost.** Work that ends a member and then twice the only worker, all without a sign, now goes back to a member, after 30 s if one is down. That can cost the majority, as it already could without a worker. Two workers that flap in turn still confine the work to them.
In the simulation, a task of 100 s then had no answer after 100 attempts, beside three steady members. `OrdinaryFaultsTest.aTaskDoesWithoutTwoWorkersThatKeepCrashingInTurn` is expected to fail.
