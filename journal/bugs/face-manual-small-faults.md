# Three small statements of the manual were false

Case `face-manual-small-faults`. Found by a tester that is a model. 22f48e5 has all three, and none hides a finding.

| Statement | Outcome |
|---|---|
| A renamed place is no change | **Open** for a configuration that names the place: it is listed in `against.modules`. Not attempted. `EditsTest` has a test that is expected to fail. |
| An arc with two weights is refused | The manual was wrong. TAPAAL writes an inscription of 1 beside the real `weight`, and refusing that would refuse valid nets. The manual now says so. |
| `export` has the options of `check` | The manual was wrong: `--against`, `--new-only` and `--formulas` have no meaning for a graph. |

The case's `run` therefore still shows its bug.
