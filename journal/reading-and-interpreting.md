# Reading and interpreting models

All times are from a 32-core machine that was busy with other work (load 12 to 17).

## The interpreter must not follow the definition literally

Two parts of the definition are far too slow when read word for word.

- **Time.** Ticking one unit at a time takes 2e9 rounds for a timer of 2e9. A clock stops only where every arc's verdict
  on it is final, so the waits after which a transition is feasible form one interval, computed from the unstopped clock.
  The interpreter takes the least due time over those intervals.
- **Steps.** "Add one triggered transition at a time" visits 2^n subsets for an event with n receivers. The search first
  adds every transition that has enough tokens whoever else joins, and branches only on the contested ones. The first
  version still branched 2^n ways when each receiver had a rival that only the receiver itself triggers; it now cuts a
  branch as soon as a transition that was left out can no longer be blocked.

Checking one given step lists no others, so a trace under `firing concurrent` replays in polynomial time.

Because this is no longer a literal reading, the interpreter was compared with an independent, literal explorer on 1,500
of the project's random models: states and edges agreed for every configuration. Six of the same models showed a fault in
composition's counterexamples across `keep` switches, which 999 of that explorer's own random models had not.

## Reading is not the night's bottleneck

For 300 generated revisions of 40 configurations, in one fresh process: 1.7 s to gather the files (on the client), 2.3 s
to parse, check and flatten them, and 0.3 s for the warnings. The profile is flat (name look-ups lead, with about 16%), so
no cache of parsed files or flattened configurations was built.

## Unknown PNML labels are refused

Skipping what a reader does not know silently turns a reset arc, a delay or a capacity into a different net. Here a label
is understood, or listed as cosmetic, or refused by name. The price is that a harmless label from an unseen editor is
refused until it is listed. All 17 editor files and 15 edge cases at hand give their expected count or refusal.

## Finding cycles that take no time

| Option | Why not, or why |
|---|---|
| Exact, inside the engines | Needs the edges or a second pass over up to 2e9 states. Not built. |
| From the structure alone | Cannot tell a handshake that spins from one that waits for a timer in another module, which is the ordinary controller. Not built. |
| Structure as a filter, then a bounded search | Chosen. A loop with no condition is reported from the structure. Any other candidate is reported only if the interpreter meets it within a fixed amount of work. |

The search is exact for small models and can miss a conditional cycle deep in a large one. It gave no such warning on the
300 generated revisions.
