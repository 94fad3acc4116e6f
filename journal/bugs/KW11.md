# `generate` wrote a hundredth of the states for some seeds

Known issue KW11, without a case. The developers who listed it are models.

- **Showed:** With seed 34 and `--states 5e8`, `transfer` had 3.5e6 states and `bottling` 3.1e6.
- **Cause:** Sizes are scaled from seed 1, whose queues fill and drain. In `transfer`, a feeder much faster than the first station works in step with it. In `bottling`, nothing queues if a pallet is wrapped before the next case is filled.
- **Fix:** Such durations are drawn again. All other seeds give the same files, and so do nights, which use seed 1 for durations.
- **Test:** `FamilyTest.aSeedWhoseFirstDrawsWouldMakeATinyLineGetsALargeOne`.
- **Cost:** Those seeds give other files, so their saved `bench` answers are void. Their two rows have left the page on performance.

The rules come from counting, among seeds 1 to 80 at six sizes from 1e4 to 5e8, the 194 lines that met or nearly met them.

| Drawn again | Was too small by a factor of | Left as it is |
|---|---|---|
| `transfer`, two stations: the slowest feed is at most 0.82 of the first station's fastest cycle | 5.5 to 14 | Just above: up to 4. One station: up to 2 |
| Three stations: at most 0.85 | 10 to 142 | Just above: up to 7 |
| `bottling` from about 3.4e6 states: the slowest wrapping is shorter than the fastest filling of a case | 6 to 286 | Smaller lines: up to 8 |

Sizes stay rough. Some `bottling` seeds outside the rule are 16 times too small at 1e8, and some small ones are ten times too large.
Counting the states in `generate` would be exact, but take as long as the check.
