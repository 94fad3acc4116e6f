# A false pass: a switch kept a clock that was past the target's way out

Found by a tester that is a model, within half an hour of the rule's landing. No release had it.

- **How it showed:** A `live` that is false passed by [the flow of the whole line](../bottom-components.md).
- **Cause:** Both modes never missed a window by themselves, the source by a way out at 4 and the target by one at 2. The rule compared only the window's end. A clock that is kept at 3 passes both.
- **Fix:** A mode's fact is the moment at which its way out is due. It outlasts a switch only if the source's moment is no later.
- **Test:** `BottomTrapsTest`, "a switch keeps a clock that is past the target's way out". No random model had met the case.
