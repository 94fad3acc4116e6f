# Parts of a PNML net were ignored

`front-pnml-nodes-ignored`. Found by the tester `front`, which is a model. A page after `</net>`, an `<arctype>` beside a `type`, and a weight inside `<label>` each let a deadlocking net pass.

- **Cause:** Skipped content was not looked at, the first of two types won, and a blank label counts as absent.
- **Fix:** Nodes, arcs and deciding labels in skipped content are refused, as are two different types, a label with a note but no value, and bare text in a node. A label's `text` attribute is read as its value.
- **Test:** New rows of `PnmlTest.refusals` and `nets`.
- **Cost:** Such files are now invalid. All sample nets read as before.
- **Not done:** refusing every unknown child of `<pnml>`, since editors keep queries and settings there.
