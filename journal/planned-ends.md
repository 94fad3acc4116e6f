# Planned ends

**Problem.** A line that is meant to end could not pass: its last configuration is a deadlock, and the wait for the switch to it a standstill.
`allow deadlock in Off` must waive "the standstill of states that can only lead to it". Engines know nothing of this, and show one standstill in a
configuration. If that one is planned, a jam may hide behind it.

## The reading

| "Can only lead to it" means | Effect |
|---|---|
| Some path leads there | Free: the switch counts as one that leads to movement. But with an unguarded shutdown it hides a jam that can change modes for ever. |
| **Every path leads there** | Chosen, since it errs towards a finding. A finished line that can still change modes fails, until those switches are guarded. |

## The method

Only the last was built.

| Option | Why not |
|---|---|
| Planned ends as part of a task | Every engine needs another fixed point, and the canonical form changes |
| A second run without the switches to the end | Twice the cost, and a chain of two switches still hides a jam |
| The graph of configurations alone | Any pair of mode switches is a cycle, so it proves nothing for a real plant |
| **One more invariant, and the interpreter** | |

The invariant says that a state either has a transition that surely falls due, or no move that could be repeated. Where it holds, all
standstills run into an end. Where it fails, its counterexample is usually the hidden jam. The interpreter judges each state that an engine shows, and
searches a small model if that settles nothing. A large one then gets no verdict. Models without a planned end pay nothing.

On 3,000 seeds of random models, by the default method and by exploration, each configuration had the verdict of the definition. A line of 2^40 markings with two modes is decided by the invariant alone.
