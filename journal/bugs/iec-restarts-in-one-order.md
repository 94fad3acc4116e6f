# Several E_RESTART blocks were started in one order

A model found and fixed it.

**How it showed.** FORTE 3.1.0 sent the resource's COLD first in five sets of names, where the reader sent it last. The others came as they were created in four, and otherwise once a name was longer.

**Cause.** FORTE sorts its blocks by the addresses of their names.

**Fix.** `START` comes first. The others are checked in each order if their reactions can meet.

**Tests.** `BlockSystemsTest.theResourceStartsFirstAndOtherRestartsInAnyOrder`.

**Still open.** A group that would take the orders past 720 keeps the file's order, without a warning. To refuse it would refuse every system with seven blocks that start themselves.
