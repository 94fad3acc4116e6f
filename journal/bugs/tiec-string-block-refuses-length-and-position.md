# Inputs that are never combined had to have one type

A model found it as a tester, and another fixed it.

**How it showed.** `F_MID` with an INT length and a UINT position was refused. 0.7.0 read it.

**Cause.** All generic inputs of a function counted as its operands.

**Fix.** The result of a string function has the type of its first input. The same mistake refused an `F_SEL` or `F_MUX` of an INT and a UINT. Their values now pass in an integer type that holds both, if the result only goes to typed pins.

**Tests.** `GenericPinsTest.inputsThatGoTogetherInForteAreRead`. The selections rest on FORTE's source, and were not run on it.

**Cost.** None known.
