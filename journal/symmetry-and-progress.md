# Symmetry, and progress along a line

A model wrote this, and other models found what it says of them. It follows [the proofs on interfaces](proofs-on-interfaces.md). Times are single runs on a
machine with a load of 50 to 110, so markings and moves say more.

## The problem

The first proofs had two limits, and both were the size of one search of the whole line.

- Each further oven multiplied its markings by six. Six ovens would have had about 11 million in each of five clusters, and 32 verdicts were open after 520 s.
- A tester wrote a packaging line with buffers and a batch plant with shared resources, without sight of the proofs. The *tiny* packaging line had 270,000 to 800,000
  markings on interfaces. Of the full sizes, 661 of 1,062 and 255 of 1,121 verdicts were open after 60 s.

## Symmetry

| Option | Judgement |
|---|---|
| More threads for one search | Ten searches of 8 GB each. Not tried. |
| Leave other ovens out of a game | The supply waits for *all* ovens to be empty, so the game is lost. Reasoned. |
| One search for each goal, with the swaps that leave that goal alone | Seven times the markings of the next. Reasoned. |
| One search, and games that follow the renamings along its edges (chosen) | Below |

| Ovens | Swaps | Markings of a cluster | Before |
|---|---|---|---|
| 3 | 1 | 27,400 | 49,900 |
| 4 | 2 | 90,200 | about 300,000 |
| 6 | 4 | 419,000 to 634,000 | did not end |

Swaps are found in the *cover*, and not in the model. So stations need only look alike from outside, and the robot's places and the modes are exchanged with them. Ovens 2 and 3
can go out of service and the others cannot, so six ovens have 48 renamings and not 720. The cover is drawn as a graph, colour refinement guesses a swap, and the guess is checked edge by edge.

**Why it is sound.** Each real state has some renaming under which it lies in the zones of a sorted marking. A real move is then an edge of that marking, whose own renaming gives the
next one. Clocks, goals and lemmas are renamed with it. A claim holds in a mode only if all its renamings hold in all renamings of that mode. Entries, and whatever a wait or an assumption names, are never moved.
`fair` and `rare` need the identity of a clock round a whole loop, so those searches use no symmetry.

What I got wrong:

- I expected equal answers with and without symmetry. About one random line in a hundred wins a game only *with* it, since sorting also tells which cell began first. The definitions confirm those.
- The random lines caught only two of nine mistakes that I built in on purpose. Asking one cover both ways, for each pair of places, catches the rest.
- A claim on each of ten equal cells had 10! renamings, since its operands kept their order. A tester found the hang.

## Progress without the whole line

`live` at one end of a line needs the other end to move, so no slice could prove it.

| Option | Judgement |
|---|---|
| Interfaces for buffers, on the whole line | It still multiplies the machines: over 1e7 markings. Reasoned. |
| Games on decision diagrams | A second checker, and without time it loses the factory's home game. Not tried. |
| Lemmas that say what the rest of the line will do (chosen) | Below |

A *lemma* says that from each state of a region a goal comes. The goal is a station's input or output, or a buffer's condition. Each is proved on two to four stations, of which at
most one is exact, with the lemmas so far. So nothing rests on itself. There are three uses.

1. **On some path.** The prover follows the lemma's path, while the opponent picks all its steps: those that fall due, and the operators' steps that the lemma needed. The paths come one after another, so no two strategies are ever mixed.
2. **On all fair paths.** A loop that meets the region must meet the goal.
3. **A switch opens.** Under one way of operating the line (press stop, repair all, no fault), the stations' events cease one after another, and each part of the guard comes to hold for good. The home game then needs only the modes.

| Open verdicts, after each change in turn | Packaging, small, of 186 | Batch, small, of 185 |
|---|---|---|
| At first | 101 | over 91 |
| Ignored inputs, late operators, deadlines, sums, rare loops | 101 | 22 |
| Lemmas, and loops of switches that wait for a restarted station | 4 | 22 |
| Regions as decision trees | 4 | 7 |
| No lemma from a frozen state, `fair_path_exists` on slices, exact slices | 0 | 0 |

Forty of the 101 were really false, by a loop of switches in no time. From the third row on, the plant is one with that switch mended. Interfaces for buffers then took the full packaging line from 371 open to 250, and picking among starters with equal windows to 170.

What failed:

- I kept as few observables as possible in a region. That kept the sender's and dropped the receiver's, so the region was empty in each slice without the sender. Values that no state has must count as sure.
- A lemma could use any `anytime` step that helped it. It then used a fault, which let the opponent have that fault for ever.
- An exact sender in each lemma's slice passed the budget with five reactors. Now a station's outputs are proved once on that station.
- Solving a game anew after each gain took time in the square of a buffer. Only markings with a path to a new gain are tried again.
- A tester found a false pass: where a mode lacks a buffer, its exact copy and its interface disagreed on `stock < 3`.

## Smaller rules

| What stayed open | Rule |
|---|---|
| A broadcast that a station ignores wiped its phase | Such an edge leaves phase and clock alone. |
| A timer whose guard reads another station had no cap | If an instant step leaves its place whenever the guard fails, it is a deadline either way. On an interface, the timer has run at least as long as the interface's clock. |
| An operator who needs 45 s was of no use | The prover waits, as long as nothing touches that place. |
| A station that is put back into service might move at once, again and again, so no `leads to` could be proved | The station is searched with what it and the switches read, for a loop of the steps that the structure leaves in doubt. |
| A switch restarted an interface's clock if any clock of the station changed | It does only in the phases in which such a clock may run. |

## Flat models

A model without composite modules is grouped by its wiring. With all composites opened, the full factory falls into its own stations again, but for one saw in two parts, and is decided as quickly.
Loops of conditions alone missed a filler that works by events. Loops of both join neighbouring stations, so they count only while they are small. A robot and its baths, and a panel and one wrapper, were wrongly joined at first.

On a rail junction that was held back, the groups' interfaces hid what the proofs needed, and 21 verdicts stayed open where one had. So each pass now tries the instances ungrouped too. That plant has thus shaped one decision.

## Slack, which lost

An edit that changes any time on an interface repeats the line's proofs. Commit 98f32420 rounds the interfaces' times outwards before the games, so that small edits leave the cover as it is.

| Binary digits kept | Markings of a game | Moves of a night's first 15 clean revisions |
|---|---|---|
| All | 27,700 | 55.1 million |
| 4 | 35,900 | not run |
| 3 | 40,200 | 57.4 million |
| 2 | 48,900 | 56.8 million |

The games grow by as much as is saved, and many edits change the robot, which is exact. Slack for waits would also lose each takt's exact value, which the gate compares. So it is out again.

An edit that leaves every interface as it is costs half of a cold check: 3.7 to 6.3 s of a warm core, against 7.5 to 11.8. Of that, 68% are the walks, which come first so that a bug shows within seconds, and last to meet the bounds. The rest is building the covers whose answers the store has.

## Still open

[A later entry](interfaces-for-other-plants.md) closes most of this.

With `--verdicts-only` on eight quiet cores, one run each, the full junction was decided in 96 s, its last verdicts by a count. After 300 s the full packaging line had 170 of its 1,062
verdicts open, and the full batch plant about 70 of 1,121.

- A home state that needs lucky timing, as on the medium bottling line.
- A question that needs a long buffer exactly beside four exact stations, as the packaging line's `no_event_lost` does.
- Five reactors in 12 modes take minutes, since the proofs of one cluster's invariants run on one thread.
