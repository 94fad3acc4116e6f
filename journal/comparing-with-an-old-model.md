# Comparing a revision with an old model

**Problem.** The base of a realistic night (`small`, seed 1) has 37 findings, so every revision "has findings". The report's
"new or changed modules" meant "not yet in the store", which is empty after a rewiring.

## Where the old model is checked

| Option | Why not, or why |
|---|---|
| The old model is a job of its own, and a revision names its id | The comparison would depend on a job that expires first, and a finished result could change |
| The client compares | The page and a later `result` would not have it |
| **Each job carries the old model's files, and its driver checks both** | Chosen. The result is whole and final. The catalog stores the files once, and shared tasks are answered once. |

Only the last was built. The driver checks the old model after the revision, so that `work` stays the revision's own and an invalid
revision costs nothing. The price: with `--no-reuse` on a cluster, every job explores the old model again.
40 revisions with `--against` took 6.4 s on four one-thread nodes of a busy machine, and the 37 valid ones' `new`, `known` and `fixed`
equal the differences of an independent explorer's answers.

## What counts as an edit

The flat model cannot say which text was edited: one edit to a module shows in every instance, and `extends` copies wiring. So edits
come from the parsed text, each statement written in a normal form. Renames are guessed by pairing the names that went with those that
came, in their order, and count only if the module is then equal. A wrong guess can so list a module that has not changed, but never hide one.
The canonical labelling would also see a rename together with a reordering, but it has no form for a module with open parameters.

## What a comparison may claim

The first version took set differences of finding names. So a deleted invariant was "fixed", one known standstill hid all new ones,
and a check that stopped at a known finding was "nothing new". A finding now has a configuration, and is fixed only if it was looked for.

Warnings are compared by subject: an input, a transition or a configuration. Lines move with every edit, and messages group and count
their subjects, so neither can serve.

A trial on a new plant of 5,676 states had 21 planted bugs. Twelve gave a new finding, and two a new warning. Three more removed or weakened the
invariant that would have shown them, or added `allow`, and were called "nothing new". That led to `weakened`. It does not change the exit code of
`--new-only`, since changing an invariant is everyday work. It reads both models once more: 30 stored revisions of a small night took 3.8 and 4.9 s on
four cores, against 3.5 s in the last release.

Four bugs still pass. A forgotten `keep` and a forgotten `anytime` give other valid models. A door that retries for ever needs a liveness
property. A switch back that never opens would need each guard as a goal of every task, which was not built.

## The cause of a deadlock

In a deadlock every module waits. They are ordered: those that nothing could move, those away from their first marking, the rest.
Finding the sinks of the graph of who waits for whom was not built, since a station and its buffer wait for each other.
