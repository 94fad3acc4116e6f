# Chaining bounds on waits

A model wrote this, and other models wrote the plants. Times are processor seconds of single runs on a machine with a load of 30 to 90, so the verdicts say more.
A tester, also a model, has since read the rules: see [the second reading](#the-second-reading).

## The problem

On two new plants, an SMT line and a dairy, *every* `leads to` stayed open, even a cycle time inside one station. I had expected slices that are too large. The log showed that no slice
was ever tried: the proof that time goes on had refused. Behind that lay the expected trouble. A blocked station waits for twenty others, and a slice of six is too large.

## What each change gained

The plants have one product here. Each row is measured after those above it.

| What went wrong | Change | Gain |
|---|---|---|
| One oven had no proved bound, and the proof against loops in no time waited for all bounds. | Only one of its rules needs a bound. That rule now leaves such places out. | SMT: 19 of 32 kinds of wait, from none |
| An arbiter that skips a user "if any other asks" seemed to go round for ever. Its guard had over 64 cases in the order in which the proof took them. | A transition is dropped if it cannot repeat under its own guard, one alternative at a time. | Dairy: 9 of 33 kinds, from none |
| In a slice, two modes look alike, so the urgent switch between them seemed to be a loop. | Only a switch on a loop of urgent switches among the real modes can catch a run. | Dairy: 4 more |
| An arbiter with a missing user neither served nor skipped it, so time passed for ever. | One of two such rivals is due. | Not measured alone. The next row needs it for every arbiter that goes round. |
| Slices grew until they were too large. | A failed proof names its late marking. What the response lacks there is followed back to the slice's edge, and the station there gets a *limit on its stay*, proved in the same way. | A takt along 20 stations in 0.2 s, at its exact value. One of 14 users in 0.2 s. SMT: 11 more. Dairy: 16 more. |
| One search for each limit of a property | One search gives the bound of each mode. | The hall's `cycle`: one search for three |
| An arbiter that grants in any order needed all its users. | Each user has one turn within the wait, if its pause is longer. | One of 14 unlike users in 0.15 s. The hall's `cycle` with four presses in 0.2 s, where it stayed open after 100 s. |
| An interface forgot whether its stand was filled before or during the process. | A stand is a station. | That case: 5 s, where it stayed open after 150 s |
| A limit that was too long was tried again on ever larger slices. | A slice looks behind its limits once. | The SMT line's `paste_moves_on`, in one pass: 5 s where it took 41 and then 15. The next pass proves it. |

The factory's waits are proved before any of this is tried. Three faulty revisions of its night spent 0 to 2 s on it.

## Choices

| Question | Weighed | Chosen |
|---|---|---|
| What does a station hand to the next proof? | An interface of the whole rest of the line, inferred on a cover. It needs no choice of conditions, but nothing tells which of its unbounded phases matter, so it unfolds the line as a tree. Not built. | A bound on one condition, which is a wait like any other, and is asked for by the failed proof. |
| Which condition? | "I am blocked", of the waiting station. Those bounds add up each station's spread. | "Not ready", of its neighbour. That clock starts at their last handover, so a blocked chain has the *largest* time, not the sum. A shared station's users get the first kind, since they cannot all be in the slice. |
| How does a cover obey a limit? | A clock in the search. | Three places and a cap in the net, so symmetry and the store work as they are. Its steps come before all others. Otherwise it can miss a handover that takes no time, and the first stay's long limit applies to all. |
| `unless`, if its station is far away | That station in every slice | One token that may move at any time |

## Mistakes on the way

- A bound for each mode was too low where symmetry exchanges modes. `SymmetryTest` found it before it landed.
- A switch that ends a stay brings its old clock into the next mode, whose cap could cut that run off. I found it by writing the argument down.
- Taking the stand out made the press's interface *coarser*: loading and curing became one phase, as nothing told them apart. A slice now shows those dealings when its bound is just too high.
- A chain of failures cost the square of its length, since each station then grew its own slice in the same direction. A limit that failed for size, or since the line can rest, now ends those that asked for it.

## Checks

`ChainedBoundsTest` tries only these slices, against the plain definitions. On 1,200 random chains, 2,265 bounds came from limits, 1,806 of them exact and none too low. On 900 random arbiters none was too low.
I removed 32 side conditions, one at a time, and a test failed for 29. For three I found no model: no limits beside a loop of urgent switches, no bound for later stays that came to need the excuse,
and a turn that begins exactly at the least pause. `RegroupedWaitsTest` gets the same bounds from basic, composite, mixed and flat stations, in shuffled orders.

## The second reading

A tester that is a model read each new rule, and compared small models with the plain definitions: 14,169 on these slices alone, 1,050 through the whole ladder with claims that are too tight by one,
and 200 edited lines on the command, with a warm store against a count. It found no false pass and no bound too low. Among the bounds, 7,321 came from limits on stays and 1,547 from turns. Most other rules were not counted apart.

- It found one crash, of the proof that time goes on, at a gate without places. That is mended in 1e1a0315.
- It found [regions of lemmas that had grown too large](bugs/lemma-regions-grow-without-limit.md).
- The three side conditions without a test are right by its reading. Step triggers over several stations, and their `after`, were only read.
- It tried no mutants of the plants, and no covers so large that a slice must be coarsened.
- Still open: on one small model, false waits repeat thousands of small searches, which takes 50 s or more in the comparison.

## What still stands in the way

These were open when this was written. [The stages of a part's way](stages-of-a-parts-way.md) have since proved the takts of the hall and the dairy.

| Open | Why |
|---|---|
| The hall's takt | It holds since *some* press comes first. For one given press I reckon 750 s, and the limit is 720. The slice with all three has over two million markings, and its hulls passed the limit after 58 million moves. It needs a split by cases: soon some press is loaded, and then that one's cycle. |
| The SMT line's `takt` and `runs_empty` | The carriers form a closed loop. The loader starves only while the line has boards, and no limit on one station says that. |
| The dairy's `milk_moves_on` | A tank needs eight draws. The limit lets the filler be cleaned before each, which gives 23,000 s against 15,242. It needs a limit on several stays together. |
| The dairy's `takt` and `runs_dry` | The takt is like the hall's. Running dry needs a measure that falls. |

Two of the SMT line's waits need searches of one to four million moves around its oven, which has seven clocks, and so come only in the fourth pass. Limits are proved anew for each property, though their searches are shared.
