# `explored_states` was negative

Case `compose-explored-states-negative`, found by a tester (a model).

- **How it showed:** 70 configurations of 2^57 states gave a negative sum.
- **Cause:** `Work` and `Progress` added unchecked.
- **Fix:** Their numbers of states stop at 2^63 - 1.
- **Test:** `WorkTest`.
- **Cost:** None.
