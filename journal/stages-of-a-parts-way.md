# The stages of a part's way

A model wrote this, and other models wrote the plants. Times are processor seconds of single runs on a machine with a load of about 80.
No second reader had seen the rule when it was written.

## The problem

The takt stayed open on all three new plants, and on the hall it was the only open verdict. It holds since *some* press comes first. [Limits on stays](chaining-bounds-on-waits.md)
speak of one station each, and no single press is sure to get the next tyre. A slice with all three presses has over two million markings.

## The rule

A stage is "a part is here". Each is proved as a wait of its own, which ends at the response or at any stage ahead of it, and the times add up along the slowest lane.
The last stage is "true". The argument is in `Stages`. `PartFlow` only guesses the conditions.

The first idea had a side condition: no run may fall back to a later stage. It needs none. A stage's wait begins in *every* state with its condition, so its time counts from
there whatever happens next.

## What each change gained

| What went wrong | Change | Gain |
|---|---|---|
| | A stage for each station that is not idle | The hall's takt for one tyre size, at 701,464 ms against a limit of 720,000 |
| A press's slice took in the other presses, since they too could bring the response. | Other lanes are set aside. Only their turns at a shared station are limited. | Built in from the start, so not measured alone |
| The limit on turns was tried for the belt, and never for the steam header. | It is tried once for each shared station. | All three sizes |
| Modes without the third press looked alike, so the car tyres got the time of the van tyres, and were proved again. | A stage's cover keeps its modes apart. | 16 s to 8 s for the hall's takt |
| "Not idle" also holds for a gantry on its way back, or a track that is clearing. A robot has a part on two ways. | The conditions are the places on the way to the handover. | The dairy's lanes, fillers, tanks and header |
| The tanker's round counted twice, for its own stage and for the last. | Sources get no stage. | Reckoned, not measured: up to 140 s of the dairy's bound |
| A limit on the other pasteuriser's turn followed full tanks down the whole line. | The stages ahead excuse the stays too. | The dairy's takt, at 435,700 ms against 503,640, in about 9 s for one product |
| A stage that could not hold grew to twelve stations, for 20 s. | Its slice gets only its suppliers and what lies ahead. | Not measured on that case. On random forks it proves 59% of the bounded waits, where it proved 67%. |

A stage for the trench belt, in place of the belt inside each press's slice, would be cheaper. I reckoned 758 s with it, since the inflator's time would count after the press's
and not beside it. So the stages next to the response watch the response itself.

A takt tries stages before the growing slices, which spent 7 s in vain on the hall. Other waits try them afterwards. All this begins in the third pass, which a clean factory never reaches.

## The plants, cold, with `--verdicts-only --threads 1`

| Plant | Result |
|---|---|
| The hall | Wholly decided in 29 s, with 51 processor seconds. The compiler's threads ran beside the one. |
| The dairy | The takt holds in all 15 modes. Other verdicts are still open at a limit of 300 s, so the target of 60 s is missed by far. Its first two passes alone take over two minutes. |
| The SMT line | Not run again at full size. With one product its takt stays open. |

## Checks

`StagesTest` tries only this rule, against the plain definitions, on `RandomForks` and the older generators. On 1,250 forks, 2,653 bounds came from stages, and none was too low.
700 of those forks ran on the final rule. About one bound in seven is exact. Eleven side conditions were removed one at a time, and a test failed for each.

## What still stands in the way

| Open | Why |
|---|---|
| The SMT line's `takt` | Two more rules are needed. The response takes a carrier from a counter, so a slice must know that this event is never lost. And the last stage needs the invariant that a line without boards has carriers in stock. `proof/bottom` proves both, but hands neither to the covers. |
| A takt in front of the SMT line's robot, which I tried as a variant | The stage next to the response must bound the blocked line behind it, and that has parallel fixtures. Stages follow parts, not the room for them. |
| `runs_empty` and `runs_dry` | The response is a state, and many parts must leave. A lead time for each of 16 boards is over twice the limit. |
| The dairy's `milk_moves_on` | As before, it needs a limit on several stays together. |
| The dairy's `chemicals_contained` | It is an invariant over all circuits, and their slice is too large. |
