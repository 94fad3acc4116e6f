# A spread task stayed tied to a large node that kept crashing (KH6)

- **Found by** a tester (a model) of an earlier release. It was a known issue.
- **Showed as** a `--spread` task that never went to disk, if the healthy nodes shared the crashing node's machine.
- **Cause.** The whole machine was shunned. That left too few nodes, so nothing was left out.
- **Fix.** A node that has stayed in session since before its machine was shunned is not shunned.
- **Test.** `LackOfMemoryTest.aSpreadTaskGoesToDiskOnTheMachineOfALargerNodeThatKeepsCrashing`, which was an expected failure.
- **Cost.** On a machine whose nodes crash one by one, each may cost the task one attempt.
