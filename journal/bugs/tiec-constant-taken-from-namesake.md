# A global constant was taken from a namesake with the same text

A model found it as a tester, and another fixed it.

**How it showed.** An imported `TOP` of 200 was read as 2, since the block's own package had a `TOP` that was also `BASE*2`.

**Cause.** All constants that a name could mean counted alike, and their texts were compared instead of their values.

**Fix.** A name is resolved in the best way, as a type's is. The older name without the group comes last, and never stands in for an import whose file is missing. What is left is compared by value.

**Tests.** `BlockPackagesTest.aConstantIsNotTakenFromANamesakeWithTheSameText` and `namesakesThatAreEquallyNearMustHaveOneValue`.

**Cost.** None known.
