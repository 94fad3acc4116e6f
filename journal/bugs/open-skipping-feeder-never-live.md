# A feeder that skips its turn was never proved live

Case `open-skipping-feeder-never-live`, and every `live` of three plants that nobody had tuned on. Found by testers that are models.

- **How it showed:** The check never ended.
- **Cause:** In a slice, parts come from outside without end, so the opponent closed the feeder's condition at each turn. No lemma said that a line runs out when its feeder stops. Shared gantries and arbiters lost their games too.
- **Fix:** A proof from [bottom components](../bottom-components.md). Where the feeder never fires, nothing behind it can go on, so its condition stays true.
- **Test:** `OpenVerdictsTest.aFeederThatSkipsItsTurnIsLive` and `BottomShapesTest`. `BottomTrapsTest`, `RandomBottomsTest` and `ListedComponentsTest` guard the rules.
- **Cost:** A SAT library, and a few seconds for each line of a new structure.
