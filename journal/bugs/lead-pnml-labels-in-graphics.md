# PNML labels inside names and graphics were ignored

A lead from the tester `strain`, which is a model.

- **It showed:** A net was read without its arc's type or weight, which stood in a name or in graphics, or without an inscription whose value stood in graphics or tool data.
- **Cause:** `type` and `weight` were passed over there because lines and fonts have them too, and graphics were never thought to hold a value.
- **Fix:** Outside fonts and line styles, such elements are judged as tool data: `<type>curve</type>` passes, and `<type>inhibitor</type>` is refused. A label whose only value stands in its graphics or tool data is refused.
- **Test:** New rows of `PnmlTest.refusals`.
- **Later:** Known words in the attributes and parts of names and graphics are judged too (`CosmeticWords`), with further rows in `PnmlTest`. Taking all attributes for tool data was rejected,
  as it would refuse colours by name, locks, and the weight of a place's outline.
- **Cost:** An arc whose graphics use `weight` for the width of its line is refused, unless that stands in `<line>`.
