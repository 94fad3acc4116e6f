# Parts of a file were dropped without a word

A model found it as a tester, and another fixed it.

**How it showed.** A value for a pin that the type lacks, a WITH of a variable that is gone, a second range and an unknown `--io` type had no effect.

**Cause.** The reader asked for what it knew, and never looked at the rest.

**Fix.** `FileSchema` lists all that a file may hold. Parameters, WITHs, ranges and `--io` must each name something.

**Tests.** `BlockWiringTest.whatWouldBeDroppedIsRefusedWithItsLine`, `anOptionThatWouldBeDroppedIsRefused`.

**Cost.** An element of an editor that we have not seen is refused, even if it only draws.
