# One table of answers

## The problem

Testers found no wrong count and no false proof in 0.7.0, but five ways to pass a failing model. All lay in `CountAgainstProofs`, or in wording that the two kinds of result had each for itself.
It took a complete result and a decided one, and compared them by name. A result is a poor table: it omits an accepted doubt, lists a denied warning as holding if nobody has given it, and has one name for many configurations.

## The options

| Option | Verdict |
|---|---|
| Mend the join case by case | Not built. Each of the ten cases needed another exception. |
| Post the count's traces to the board, and word everything from its rulings | Not built. Each trace would be replayed once more, and a ruling has no room for a count's values, or for a trace that was not found. |
| **The count posts bare rulings, and keeps its words as evidence** | Chosen. The board alone says what holds, fails or is open. `WordedAnswers` takes the count's words where the board agrees, and else words the ruling. |

A check without deciders goes the same way, with a board of its own. So all tests of counts exercise the one derivation.

The board knows three sources: deciders, counts and failures. In a contradiction the less trusted one loses all that it has said, and the result does not pass. What walks have only seen goes with the proofs,
since a sighting passes `every_target_entered` and `vacuous_property` without a replay. If a failure contradicts a count, the result is `decided`, without counts.

A count does not rule on cycles in no time. It searches only the configurations that would get the warning, so its silence is no pass.

## Wrong guesses

- I expected the count's failures to need nothing more. But they reach the next driver, and the note of a cut-off check, without their traces, and would have ended that job without a count. A job now counts for a trace that only a count can give.
- The seeded test first counted each task anew for each cut, and took 91 s for 60 models. It now counts each once.
- Questions about switches hashed their guards as trees. That did not matter while only slow checks had a board. They now hash the switch's name.

## The test

`CutOffSourcesTest` gives random lines random `allow` and `deny` lines, stops the real deciders after any ruling, and has any task of the count fail with some of its verdicts, or with none.
Against the exact result it asserts that nothing differs, that nothing shown is lost, and that a failing model never exits 0. The only exception is a time lock that no source has found, under `allow time_lock_undecided`.
