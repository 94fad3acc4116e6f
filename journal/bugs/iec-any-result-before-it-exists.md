# An ANY result had its later type before it was first sent

A model found and fixed it.

**How it showed.** In 400 random networks, FORTE logged incompatible types in 164. A counter made of an `F_ADD` whose result is fed back beside a UINT stays at 0 there, and counted here.

**Cause.** FORTE starts such a connection with the value of a typed destination, or else with `SINT#0`.

**Fix.** `FirstValues` gives it that value, and leaves it untracked where its type would change a result.

**Tests.** `BlockWiringTest.aResultThatIsReadBeforeItExistsIsASintZero`.

**Cost.** A branch on such a value is refused.
