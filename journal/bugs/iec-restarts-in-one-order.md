# Several E_RESTART blocks were started in one order

A model found and fixed it.

**How it showed.** FORTE 3.1.0 sent the resource's COLD first in five sets of names, where the reader sent it last. The others came as they were created in four, and otherwise once a name was longer.

**Cause.** FORTE sorts its blocks by the addresses of their names.

**Fix.** `START` comes first. The others are checked in each order if their reactions can meet.

**Tests.** `BlockSystemsTest.theResourceStartsFirstAndOtherRestartsInAnyOrder`.

**Second fix.** The first tried all permutations of each group that the wiring joins, and past 720 silently kept the file's order. `StartOrders` now learns from the runs which two events race: in one round of the queue, one writes what the other uses.
It tries one order for each way to decide those races, and starts anew when a run shows a further race. Orders are cases like any others, so only the limit on cases is left, and past it the controller is refused.
Telling races from the wiring was not chosen, since that knows neither the rounds nor what is only read.

**Its tests.** `BlockSystemsTest.andSoDoSeven` and the two after it. `RandomControllersTest` compares 60 seeded networks with all 120 orders of their five restarts.

**Cost.** Nine blocks that race for one variable are refused, where one order was checked. With a plant, sending an output in the same round counts as a race within a group.
