# Parts of a resource, and the package of a function, were dropped

A model found it as a tester, and another fixed it.

**How it showed.** A doubled connection in a resource passed. So did an unknown type of resource, a resource's parameters, and `my::MAX(1, 2)`.

**Cause.** The connections were put into a map by their ends. The type and the parameters were never read, and names lost their packages.

**Fix.** Each is refused with its line, also a connection that is doubled under a block's two names. A data type such as `my::INT` is a user's, and not tracked. A resource without a type is still read as `EMB_RES`.

**Tests.** `BlockSystemsTest.whatForteWouldRefuseOfAResourceIsRefused`, and two rows of `StStatementsTest`.

**Cost.** A system on a resource that FORTE lacks, such as `PANEL_RESOURCE`, is refused.
