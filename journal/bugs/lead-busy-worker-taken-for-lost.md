# A worker that was long at one step was taken for lost

A lead from a fixer, a model. Shown on two real nodes that share a core: `--spread 2`, a wide search, and then one step with 22 receivers of two transitions each. Every attempt ended after about 30 s, with
"a node does not answer" or "a message was lost". The count of one large set takes the same way.

**Cause.** A worker answers no poll, and takes in no batch, within one piece of work. `Waves` gave a wave 30 s, and `Poller` gave a batch 15 s, whatever the receiver did. Idle workers also left after 60 s without a wave.

**Fix.** From 15 s on, the coordinator probes the workers of an open wave. A node whose worker has not read the last probe answers `Busy`, which renews the 30 s. A worker that merely runs does not count, or a lost wave
would be waited for without end. Probes keep the idle workers too. `Poller` counts at most a second of each poll towards a stall.

**Test.** `BusyWorkerTest`.

**Cost.** Two messages more in the protocol, and none sent in an ordinary search. A remote worker that hangs is now noticed as a local one is: after 2 minutes, or not at all in the final count.

**Later.** A worker that hangs in the final count [is now noticed](lead-hung-count-waited-for-without-end.md) too.
