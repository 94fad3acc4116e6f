# A socket took two plugs

A model found it as a tester, and another fixed it.

**How it showed.** The later plug got the answers. A plug could also be wired to a plug.

**Cause.** Only the source was checked for an earlier connection, and neither end for its direction.

**Fix.** `DrawnConnections` checks both ends of every kind of connection: direction, type, and that FORTE would not refuse it as a second one. FORTE 3.1.0 confirmed that for events.

**Tests.** `BlockWiringTest.whatWouldBeDroppedIsRefusedWithItsLine`.

**Cost.** Wires that need a conversion in 4diac are refused. `RandomControllersTest` had wired a BOOL to an INT, and now uses an INT with the range 0..1.
