# PNML tool data: pairs went unnoticed, and plain values were refused

Case `judge-pnml-tool-data-still-wrong`, found by the tester `judge`, which is a model.

- **It showed:** Exit 0 for a weight or inhibitor written as a key and value, or as `<consumes from weight>`. Exit 2 for a transition with the activity `transfer`.
- **Cause:** A pair's name was read only from an attribute of six elements. Only seven element names marked data as being about an arc. Any value that was a known word counted on any node.
- **Fix:** A pair's name may be a child, and near an arc any element may be a pair. An element that points at a node stands for an arc, whatever it is called. A mere value in a place's or transition's own data is no setting, but for the kinds that 22f48e5 already refused there, and inhibitors. Taking every element with a `name` for a pair was rejected, as it would refuse `<signal name="reset" value="1"/>`. A `readOnly` lock on a place was refused against the manual, and now passes.
- **Test:** New rows of `PnmlTest`. Of 399 real nets, the same 20 are invalid as before, and the counts agree wherever both runs ended within 2 s.
- **Cost:** Meaning under an unknown name still goes unnoticed, as does `type="reset"` in a transition's data that names no place.
