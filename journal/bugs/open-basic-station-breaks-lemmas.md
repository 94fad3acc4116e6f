# One basic station broke the chain of lemmas

Case `open-basic-station-breaks-lemmas`. Found by a tester that is a model.

- **How it showed:** `live` at the end of a row stayed open if one station in it was a basic module.
- **Cause:** A basic station gets no lemmas, since a slice has it exactly. But the slice lacked what it waits for.
- **Fix:** Each attempt also comes with up to four further layers of the stations that its basic ones read. A `live` is now mostly proved from [bottom components](../bottom-components.md), which know no stations, but a `leads to` still needs the lemmas.
- **Test:** `OpenVerdictsTest.aRowWithOneBasicStationIsLive`, on the covers alone, with one basic station and with three in a row. `BottomShapesTest` has one chain grouped both ways.
- **Cost:** More attempts at lemmas on lines with basic stations.
