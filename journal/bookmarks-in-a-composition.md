# Bookmarks in a composition

## The problem

A [saved count](saving-a-composition.md) held the moments, and each mode's edges once all were counted. So a composition never ended if its machine was lost sooner than one mode's edges or one property took. A plain net saved nothing on the way.

## What it saves now

About ten loops do the long work after a count. Each gets a `Bookmark`: its name, the sets that it began with, and its variables between two rounds. Loops lie within loops, so bookmarks form a tree, and a new mark drops what lies below it. A save packs their sets with the moments, with which they share most nodes.

The next composition makes the same calls. A loop whose name and *sets* equal a bookmark's goes on from its variables. Equal diagrams are equal numbers, so that costs nothing and needs no hash of a formula.
Variables go only to the loop, which decides for itself when it has ended. A result has a field of its own, which is set only when the loop has returned. So a part cannot be taken for the whole.

| Loop | Variables |
|---|---|
| A mode's edges | The delay, the sum, the fired transitions and the states that still wait |
| Waits backwards and forwards; every path; steps in a row | The sets so far |
| Some path | The set so far, also from the middle of a saturation |
| The search for a trap; a fair core | What is left, and the round |
| The layers and the cone of a `leads to` | The last layer and its time. A trace needs all layers, and makes them again. |

A plain net saves the open builders of its saturation as one set (`SaturationWatch`).

| Other designs | Why not |
|---|---|
| Save the result of every operation, and replay the judge | One operation is most of a long property. |
| Save all layers of a wait | Their size grows with the work, so loading them would fill a life. |

## What it gains

| One run each | Before | Now |
|---|---|---|
| Five node processes, the busy one killed every 20 s. `transfer_7` with `s0.load leads to s2.unload`, which takes 62 s when calm, at a load of 50 to 80. | No end in 170 s | 157 s |
| The edges of a transfer line of 1e6 states, in lives of half their work | No end | Three lives |
| That `leads to` in one process, in lives of a third of its work | No end | Three lives |
| An `AG EF` on that line, likewise | No end | Eight lives |
| Kanban with 150 cards, saved at 35, 62 and 83% of its work: what is left | All | 80, 74 and 54% |

The first run lost 10 s to the leader's pauses, which double while nodes keep ending under one task. A composition's saves do not count as progress there.

**A life must still hold a few passes over the diagrams.** Properties of that line that took only 100 to 550 polls (of about a millisecond) did not end in lives of a third of that: they are a few passes and nothing else.
A saturation that goes on from its set alone checks all of it once more, which is why the `AG EF` needs eight lives and the plain net gains little. Done parts, as the timed count has them, would be the next step.
The rounds of fairness in `Cycles`, `LongestLayers`, `ShortestLayers` and time locks have no bookmarks of their own, only those of the searches within them.

A calm composition now saves during its edges and properties too, by the old rule: after 15 s, and for a fifteenth of its time at most.

## What went wrong

- I first held a running loop's bookmark firmly. It is a round old, and that ran a line out of 64 MB which had fitted. Bookmarks now give way when the forest is short of room, and are then made only when a save is due.
- The test of the edges could not have passed: a life was half of the longest time between two saves, however often it saved. A life is now half of one mode's edges, as it was in effect. It also ends once the counts are shown, since that line's trace takes longer, and has its own allowance.

## A search's judging is not saved

One worker judged seven properties of `transfer_8` in 35 s, of which two took 7.6 and 15.6. I did not profile them, but by the code such a property is one or two passes. So saving finished passes would end few that do not end now.
A pass would have to be saved in its middle: a dozen kinds, each with its own columns, counters and queue, numbered by an owner's markings, in three kinds of owner. The count and the lists of moves, which every attempt makes again first, would need the same.
I did not build that. `JudgingAfterALossTest` shows what is left.
