# Composing steps that can be missed

## The problem

Composition declined any task with an `anytime` transition whose window closes, such as `anytime transition dim : lit[1, 3] -> dark`. One such lamp beside three orders sent the whole line to the search, and an edit to the lamp then explored it all again. `ReuseLimitsTest` had that as a known issue.

Composition works on *moments*: states, and what they pass while waiting. It told whether a state has a step from the last moment of its wait, since a transition that is feasible stays so until it is due. A window that closes breaks just that. The lamp may wait until it can no longer dim, yet its state is no deadlock.

## The options

| Option | Verdict |
|---|---|
| Reuse the explored states after an edit to a timer | Not tried. A changed window removes and adds states, and nothing cheap says which: [lemmas](lemmas-for-clusters-of-modes.md) need a walk over all of them. |
| Compose such tasks only without properties | Not needed, as the tests showed. |
| Mend each place that trusts the last moment | Chosen. There are four. |

- **Deadlocks, modes that can only be switched, and the stored markings without a step** now come from the states that reach rest through moments without a step (`Reachability.stuck`). A trace to such a deadlock must end with an edge into it, as some traces to standstills already had to.
- **The quick test for standstills** looked only at last moments with an edge. It now goes on to the full search, which already followed missed ways out.
- **Properties needed no change.** The backward searches follow edges. A trap is closed under waits, so a state in one is truly stranded, and if there is none then every moment leads to the goal, and so every state. A missed step only makes traps that no state is in, which the search already had to handle. Waits are followed forwards, and end at rest either way.

Configurations without such a transition take the same course as before.

## The tests

A model wrote the change and its tests. `MissedStepsTest` draws two wired modules that each have such a transition, with switches and both rules of firing and timing. It compares counts, goals, traces and 18 random properties with the interpreter, in every kind of layout. 1,500 seeds agreed.
Seven older random tests had skipped such models, and now take them.

A second model read the change and found no wrong answer. It also had the random generators make two thirds of their transitions with a closing window `anytime`, and ran the tests of lemmas, kept graphs, stored verdicts, stranded states, claims and the methods' agreement on those.
They agreed with the interpreter, on 40 to 1,500 seeds each. `RandomLemmasTest` now makes that edit itself.

The known issue's test now passes unchanged: the edit builds only the lamp's space. **That is a saving in explored states.** The count itself is composed anew, and a task that the search answers sooner still gains nothing from unchanged modules.
Two tests of kept graphs had relied on the refusal to reach the search. They now have a hopper that composition gives up on.
