# A takt stayed open if each press had its loading stand inside

Case `daily-loading-stand-leaves-takt-open`. Found by a tester that is a model.

- **How it showed:** With the stands beside five presses, the takt was proved in seconds. With the same stands inside them it was open after 150 s.
- **Cause:** An interface has one clock, and names a phase by its last step. It forgot whether the stand was filled before or during the cure.
- **Fix:** Such a stand is a station of its own, so both forms have the same proof. A module counts as one if it exchanges events with other stations and with just one module of its own, and the rest of its station exchanges events with others too.
- **Test:** `OpenVerdictsTest.aTaktIsProvedIfEachStationHasItsStandInItsOwnModule`.
- **Cost:** A result lists the stand as an instance of its own among those that are reused. The takt of the whole hall that this case came from [stays open](../chaining-bounds-on-waits.md#what-still-stands-in-the-way).
