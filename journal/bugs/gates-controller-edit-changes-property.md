# A new input of a controller "changed" an untouched property

Found by a tester that is a model.

- **How it showed:** The gate exited 3, and spoke of `plc.~8 output CNF`.
- **Cause:** Meanings were digests of the names of places and transitions, and a controller's are numbered.
- **Fix:** Requirements are resolved in a `ControllerOutline`, in which each output and variable is one name. See [the design](../the-gate-and-the-grown-language.md). `live` counts the reactions to one cause as one, and sees that a forced transition cannot go on without its drivers.
- **Test:** `SeededEditsTest`.
- **Cost:** A model with controllers is flattened once more, without their reactions.
