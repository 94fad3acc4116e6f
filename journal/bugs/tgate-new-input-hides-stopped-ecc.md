# A new input that loops in a jam hid `never_stops`

Found by a tester that is a model, in the mended gate.

- **How it showed:** `Run -> Jam` alone was a new finding. With `Jam -> Jam on TEST` too, the gate passed. For a controller alone 0.7.0 stopped that, but only because it took each new input for a new cycle.
- **Cause:** One transition marks all moves of an ECC, so `LiveSteps` saw the same name on both sides.
- **Fix:** `StoppedCharts` judges the property again, with only the reactions to the events and timers that moved that ECC in the old model. A test on the net's structure was rejected: without a plant every input can repeat alone, so it would stop all new inputs again.
- **Test:** `ControllersAloneTest.aNewInputMayLeadOutOfAJamButNotHideIt`, `SeededEditsTest`.
- **Cost:** One further check if an ECC reacts to a further event. An ECC whose old events are all replaced or renamed beside another edit needs `--accept`.
- **Left:** A loop in the jam on an event that already moved the ECC passes. By the contract, reactions to one event count as one.
