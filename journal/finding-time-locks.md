# Finding time locks

**Problem.** A forgotten guard makes a loop that takes no time. No timer runs out after that, so the check passes. `no_time_lock` asks for a
backward search, which the engines do not have. It must cost a night nothing, and never be said to hold unless that is proved.

## The proof

In a time lock, steps that start with a due transition go round a loop. The table counts the configurations in which such a loop is not ruled out,
without using which transitions never fire.

| Rule | Bases of three small nights, of 120 | Transfer lines, of 131 | FESTO plants, of 16 |
|---|---|---|---|
| No delay on any arc, and tokens and events come from the loop | 28 | 131 | 16 |
| Also no open window | 28 | 131 | 16 |
| Also cases for constant places and for state machines | 0 | 0 | 16 |

Windows gained nothing: what remained were pairs such as `rise when p` and `drop when not p`. A debouncer's `rise` takes no token, and stayed until the
proof also dropped what puts tokens that the loop never takes. It succeeds on all 590 valid models of six full nights of 100 revisions. It takes 2 to 45 ms for a night's model, and up to 360 ms for 40
configurations of a transfer line, in a new JVM. In the FESTO plants, the loops that remain run through a controller, its sensors and its plant at once. Cases within cases might settle them, and were not tried.

Two later plants, which a model wrote as a test, gave a library timer the input `a and b`. No single place tells that from its negation, so `start` and `cancel` stayed a loop, and with them every
`leads to` and `live` of the model stayed unproved. When the other rules gain nothing more, the proof now splits by all constant places of one guard at once. The cases are the leaves of a decision tree,
so every marking fits one, and a loop stays in the case of its constant places. The guards are monotone in their tests, so a transition that fails with all other tests true cannot fire there.

## The search

Where the proof fails, the interpreter goes through a small part in full. In a large one it looks near the start and then walks at random, since no step leaves a lock.

Deciding one state by all that follows it failed beside 30 `anytime` buttons, whose 2^30 orders all lie inside the lock. So the search takes the cone of
a due transition: all that may fire without a wait and can influence it. If the cone alone never lets time pass, the state is locked.

If nothing is found in a large part, the property is left out and a warning says so. Ending without a verdict would have taken the counts from healthy plants.

On 1,486 random models, 604 with a time lock, all five built-in properties equal those of an independent explorer.

The sample left all large FESTO plants undecided. The engines now [search backwards](searching-backwards.md#time-locks) where the proof fails.
