# An INIT that nothing sends came anyway

A model found it as a tester, and another fixed it.

**How it showed.** A guard of a mapped system was armed without a connection.

**Cause.** The stand-in for a part's surroundings was used for whole systems too.

**Fix.** It is used only without a resource, and not within a subapplication that has an INIT. A `never_fires` warning names each other one outside composites.

**Tests.** `BlockSystemsTest.anInitThatNothingSendsComesOnlyToAPartThatIsCheckedAlone`.

**Cost.** Systems that relied on it need the connection, `--anytime` or `--trigger`.
