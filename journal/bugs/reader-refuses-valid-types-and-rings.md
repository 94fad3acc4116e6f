# A ring of 4,000 modes, and a type that starts with an array, were refused

The ring was found by a tester that is a model, and the type by the model that mended it.

- **How it showed:** The ring passed the limit on written-out text. `type Lanes = Lane[k in 1..N], Last` was a syntax error.
- **Cause:** Each side of each switch was charged for all configurations. A bracket after the first name was taken for the start of a range.
- **Fix:** A side tests only the configurations of its narrowest name. The parser looks past the brackets.
- **Test:** `ConstantsOfModesTest`.
