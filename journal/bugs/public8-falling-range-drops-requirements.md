# A falling range dropped its requirements

Case `public8-falling-range-drops-requirements`. Found by a tester that is a model.

- **How it showed:** `for k in 3..1 { invariant ... }` passed, though all three invariants were false.
- **Cause:** Any range whose end is below its start is empty, which sizes rely on.
- **Fix:** `Ranges` goes by how the ends are written. `3..1` and `N..1` are refused. `2..N`, `k + 2..4` and `k..N - 1` may be empty. The rest, such as `2..1` and `LAST..FIRST`, get `no_effect` if they are empty wherever they are used. Refusing each range that falls by two was my first thought, but `k + 2..N` does that in valid models.
- **Test:** `SlipsTest`.
- **Cost:** A model with `N..1` is now refused.
- **Missed at first,** and found by a new tester that is a model: `N + 1..1` and `N..N - 2`. A start that names a constant and falls by two is now refused or warned of too.
