# An I/O block served without QI or INIT

A model found it as a tester, and another fixed it.

**How it showed.** A brake whose `QX` lacked `QI = TRUE` still stopped the machine.

**Cause.** `Reaction.serve` looked at neither.

**Fix.** A block serves from an INIT with QI TRUE, and a request also needs QI. FORTE 3.1.0 confirmed QO FALSE for a `PUBLISH_0` without INIT. A `never_fires` warning names a block that never serves.

**Tests.** `BlockOutputsTest.anOutputIsWrittenOnlyAfterAnInitAndWithQi`, `anInputIndicatesNothingUnlessItsInitHadQi`.

**Cost.** Sketches that leave QI and INIT open are no longer driven by those blocks. The public `SRSection` has 11 states for 131, with warnings that say why.
