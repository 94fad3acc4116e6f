# Known words in parts of PNML tool data were ignored

Case `clients-pnml-tool-data-unsearched`, found by the tester `clients`, which is a model.

- **It showed:** Exit 0 for a net that deadlocks, in five forms.
- **Cause:** The attributes of `<toolspecific>`, texts in the net's tool data, and tool data beside the net were not searched, and each kind of node had its own short list of words.
- **Fix:** All tool data is searched for all words: also inside cosmetic labels, on reference nodes, and for words that belong to another kind of node. `XmlCursor.scan` streams the net's data, so it may still be large. Prose, styles, rates, queries and stochastic weights stay exempt, since `<name><text>test</text></name>` is no read arc.
- **Test:** The new rows of `PnmlTest`, and `toolDataBesideTheNetIsSearched`.
- **Cost:** A setting outside its node is refused even if it agrees with the node's label, unless it is off or a weight of 1. Nets with much tool data are read somewhat slower.
