# A resource's connection between mapped blocks was dropped

A model found it as a tester, and another fixed it.

**How it showed.** A button of one application never started the motor of another.

**Cause.** Each such connection was taken for a copy of an application's.

**Fix.** `ResourceNetwork` adds those that no application has, and the values that only the resource's copy of a block has. A copy that lacks something is refused, and so is a connection from an application that is not checked.

**Tests.** `BlockSystemsTest.aResourceMayJoinTwoApplications` and the one after it.

**Cost.** `--application` refuses an application that another one feeds.
