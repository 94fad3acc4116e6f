# An ANY input took its neighbour's type, and cut its wire's value

A model found it as a tester, and another fixed it.

**How it showed.** The INT 300 arrived as 44 at an `F_GT` whose other input was a USINT.

**Cause.** All blocks were unified in one round, and types also flowed against the wires.

**Fix.** `GenericTypes` lets types flow with the data until nothing changes, and a wire wins over a parameter. Only values from outside take a consumer's type.

**Tests.** `BlockWiringTest.anAnyInputHasTheTypeOfItsWireWhateverItsNeighbourOrItsParameter`, `RecordedNetworksTest`.

**Cost.** A result that is wired to a narrower pin is refused, as are operands without a common type.
