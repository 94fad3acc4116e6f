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
invariant that would have shown them, or added `allow`, and were called "nothing new". That led to `weakened`. At first it did not change the exit code of
`--new-only`, since changing an invariant is everyday work. It reads both models once more: 30 stored revisions of a small night took 3.8 and 4.9 s on
four cores, against 3.5 s in the last release.

Four bugs still pass. A forgotten `keep` and a forgotten `anytime` give other valid models. A door that retries for ever needs a liveness
property. A switch back that never opens would need each guard as a goal of every task, which was not built.

## Two rules in place of guesses

Each fix of `weakened` guessed which old module or template a new one stood for, and each had a next case. Five broken revisions still exited 0: a second
deadlock, a second way into a violating state, a property that failed in a second configuration, a renamed module with other members, and a mode that was entered
for the first time. Four kinds of pure rename made old findings new. The guesses (`Templates`, `ModuleInvariants`, `PlaceRenaming`) are gone.

**No obligation goes.** Each model lists its obligations alone, and the lists are compared by exact names. A kind of obligation is one line of a table.
The price: moving an invariant from a template to its heir is unsure beside a new mode, although some such moves are harmless.

**A finding is known only if its line is unchanged.** The line is compared as the canonical bytes that engines run, so whatever the language gains is compared
without further work. "The `keep` group with the same entries" was not enough, in two ways that reasoning found and tests now show:

- With two possible entries, an edit in another group can open the second. The groups that choose the entry are then part of the line.
- A standstill gains a cause when a switch's target can no longer move. That is a finding of the target, unless it is waived there. With any such waiver the line is the whole model.

The seeded test against the interpreter found a third: a denied `unconnected_input`, or a dropped invariant, stayed known in a mode that was now entered. Being entered is now part of the line.

**The same model.** Three options:

| Option | Why not, or why |
|---|---|
| Equal position by position, without names | Misses a rename together with a reordering |
| Equal canonical bytes | Takes an invariant that moves from one instance to its twin for a rename |
| **Equal canonical bytes, with either the shared names or the positions pinned** | Chosen. It needs no map of names: in the same model each finding is an old one, so they are only counted by sort. |

On a generated night (150 revisions, `--largest 1e5`, 35 findings in its base), `new`, `fixed`, `new_warnings` and `weakened` equal those of 0.4.0. Of the 140 revisions that
passed `--new-only`, 92 are now unsure because a line with a finding changed, and `--known-by-name` passes them again. 263 of 5,241 shared findings are in a changed line.
With a warm store the night took 9.9 s on three cores of a busy machine, against 9.7 s; that is one run each. A sum over the nets' numbers tells most edits before anything is ordered.

## The cause of a deadlock

In a deadlock every module waits. They are ordered: those that nothing could move, those away from their first marking, the rest.
Finding the sinks of the graph of who waits for whom was not built, since a station and its buffer wait for each other.
