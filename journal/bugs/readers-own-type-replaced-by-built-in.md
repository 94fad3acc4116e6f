# A user's type was replaced by a built-in one of its name

A model found it as a tester, and another fixed it.

**How it showed.** `dosing::ADD_2` gave 8 for 13.

**Cause.** The bare name was looked up among the built-in types before any file.

**Fix.** The file is found first. It stands for the built-in type only if it is of a standard package, or has neither a package nor a body. The old library's drawing of `E_CYCLE` is known by its connections.

**Tests.** `BlockPackagesTest.aUsersTypeIsReadThoughOneOfItsNameIsBuiltIn` and the one after it.

**Cost.** None known.
