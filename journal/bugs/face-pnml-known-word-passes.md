# Ten spellings of known PNML words were ignored

Case `face-pnml-known-word-passes`. Found by a tester that is a model. 22f48e5 has it too.

- **How it showed:** A net that deadlocks with `<weight val="2"/>` in an arc's tool data, or with the label `<type name="inhibitor"/>`, exited 0.
- **Cause:** A known word whose value the reader could not find counted as off. `<toolspecific>` was never itself a pair, and only an element's first `<key>` counted.
- **Fix:** `LooseValues` takes the value from any attribute or child, but for ids and positions. A pair that names a kind of arc and has no value is a flag. Pairs may follow each other in one element.
- **Test:** The tables of `PnmlTest`, with harmless look-alikes that must still be read.
- **Cost:** A few more nets are refused, each with the word and where it stands.
