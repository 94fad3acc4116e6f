# The gate and the grown language

Testers, who are models, found 17 ways in which `--against` broke its contract. Nearly all lay where the language had grown after the gate was written.
A model mended them. Each has a file in `bugs/`; this one has the decisions that they share.

## What a controller's requirement means

A meaning was a digest of the resolved formula, by the names of places and transitions. A controller's are numbered, and a signed variable has a place for each value that occurs.

| Option | Why not |
|---|---|
| Map generated names to stable ones in the digest | It mends outputs, but a comparison of a signed variable is already an `or` of values, and its bound is gone. |
| Keep the written formula beside each resolved one | Invariants, properties, guards and outputs would each need a second field, which engines must ignore. |
| Compare texts | It loses what resolving gives, such as an invariant that moves into a module. |
| **Resolve the model once more, with an outline of each controller** | Chosen. One class knows about controllers, and all comparisons run unchanged on its result. |

The first guess was that the outline alone would do. But the test for "the same model with other names" ran on the real nets, in which `N <= 5` and `N <= 9` are equal, and skipped everything else.
It now needs equal outlines and ranges too. The same shortcut hid an exchange of a response and its `unless`, which only the new test of edits showed.

## Whether any wait gets its response

CTL cannot speak of the state after a step, and a local formula sees no switch. A shortest time does both, but counts an excuse as a response.

- `Fires(P) and EX E[not R U Q]` was dropped: the next state need not be the one after P, which passes wrongly.
- An observer that is cleared by every other step is exact, but joins all instances, which composition cannot bear.
- **An observer that may mark any one wait** is exact, touches only the trigger, and at most doubles the states. Only carrying switches keep its mark.

Several observers multiply, so each needs its own check. Therefore a cheaper question comes first, for all properties at once and on the unchanged model: does the property fail without its response, within the time that was measured?
If so, some wait got it, and a walk can show that. `examples/factory` with two ovens, two recipes and an `unless` took 6 s before and 7 s after, with `--verdicts-only` (one run each).
`RandomResponsesTest` holds both steps to the interpreter. One case is not exact: a side with CTL operators, in a local wait that carries over, sees switches in the second step.

## The memory of an undecided OLD

It is deleted. Its key could have had `--verdicts-only`, and a full disk could have been told by its message. But its main use was the time limit, and a limit that a busy or lost node has used up looks just like one that is too short.

With an OLD that cannot be counted and `--time-limit 15`, three commands in a row took 15.9, 3.1 and 3.0 s before, and 15.8, 15.9 and 15.7 s after. One command still checks OLD once for all its revisions.

## Clean revisions that are stopped

A revision is clean here if it is valid and has no new finding. The nights are `generate night --plant modes --revisions 80 --largest 3.6e3` and `--revisions 60 --largest 1e5`,
each in one command with `--threads 2 --memory 2g --time-limit 120`, once, on a machine that eight others used.

| Night | Clean | Stopped by 0.7.0 | Stopped now | Why, now |
|---|---|---|---|---|
| modes, counted | 69 | 10 (14%) | 10 (14%), the same | All check less: a property is gone or changed, or a mode is no longer entered |
| modes, `--verdicts-only` | 69 | 17 (25%) | 15 (22%) | Those 10, and 5 undecided at the time limit |
| lines, counted | 60 | 46 (77%) | 46 (77%), the same | 5 check less; 41 edit the line of a finding that yesterday's model has |
| lines, `--verdicts-only` | 60 | 60 | 60 | Those 46, and 14 undecided at a limit |

So the stricter gate stops no further revision, and gains nothing here: these nights have no controllers, `unless` or new products. The difference of two is within what the machine's load does.
The counted night of lines took 8.5, 8.4 and 8.5 s before, and 8.5, 10.1 and 8.7 s after, in turns; 58 against 63 processor seconds. That includes others' changes.

With `--verdicts-only` these small nights took 600 to 850 s in both builds, against 12 to 24 s when counted. That is why they met the limits. The cause was not sought.
