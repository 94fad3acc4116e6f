# An oracle from the manual alone

**Problem.** The interpreter, both engines and their seeded tests share one reading of the language. They cannot show that the manual says what the product does.

**Choice.** `scripts/oracle/` was written from `docs/language.md` and `docs/commands.md`, without reading `src/`. Models are drawn as data and written as text, so it needs no parser, and
a misreading of precedence by the product shows as a wrong count.

## Wrong guess: that agreement means something

The first generator agreed with the product on 1,676 models at once. But 55% of its models had under 10 states, and 84% of the longest times were 0. So single rules of the oracle
were broken on purpose, and the models were counted whose facts then changed.

| Broken rule | First generator, of 500 | After shaping, of 400 |
|---|---|---|
| A wait never carries over a switch | 16 | 38 |
| It carries over although what it reads is not kept | 9 | 19 |
| It carries over although the text differs | 0 | 11 |
| The order within `and` and `or` counts | 0 | 4 |
| A step is never its own response | 6 | 16 |
| A wait may end at rest although a `fair` step can fire | 0 | 34 |
| `EG` may end there | 4 | 26 |
| A switch is taken only at its first moment | 6 | 6 |
| Being caught among switches in no time is no failure | 4 | 11 |
| A loop of switches that take time is no failure | 1 | 2 |
| An unfair loop has no fair loop within it | 0 | 2 |
| One receiver's reaction is enough | 0 | 0, then 2 of 300 with small stations in a cell behind a sender |

What helped: drawing again when a model is tiny or has a deadlock, side steps that compete with the ring's own, and properties copied from one configuration to the next.
The last three rules are still rare, at about 5 models in 1,000.

Taking a feature out of the model changes a verdict or a time in this many of 400 seeds: `after` 147, `fair` 86, `within` 85, `urgent` 84, `keep` 75, guards 62, `required` 46, `rare` 36.
`allow` has 219, but mostly because the property is listed again. It changed another property in 4 of 600.

## What differed

No wrong answer was found. The manual was mended in three places.

| Case | The oracle's reading | The product, and now the manual |
|---|---|---|
| `rare` leaves a wait no path, and no response can come (3 of 1,945 models) | It adds nothing to `value` | The time that it lasts counts. `fair_path_exists` fails there anyway. |
| Two configurations give one instance name to different modules | `never_fires` goes by the path | By the path and the module |
| "Infinitely many steps or switches after a wait above 0" | Guessed right, of two readings | The wait is asked of switches only |

## Next

Planned ends, `absent_place`, `zero_time_cycle`, `deny`, constants and `--set`, `remove` of instances, and composites within composites are not compared. Models have at most 400 states, so
whatever the product does only for large ones is not reached.
