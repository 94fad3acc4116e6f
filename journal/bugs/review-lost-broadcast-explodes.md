# Many events lost at once took exponential time

Case `review-lost-broadcast-explodes`. Found by a tester, which is a model.

- **How it showed:** 26 receivers left `no_event_lost` undecided on 2 states.
- **Cause:** Each monitor had its own refill, and those interleaved.
- **Fix:** One step refills all monitors of the same senders, or all under `firing concurrent`. A row of senders in one moment still empties any subset, so a search that passes four times the counted states is asked again with monitors that take turns. Those have at most one more copy of the states for each event.
- **Test:** `LostEventsTest.manyEventsCanBeLostInOneMoment`. Without reuse, 260 receivers took 5 s, and a row of 260 senders 22 s, on a loaded machine.
- **Cost:** One more transition for each shared event, and a second search for some failing models.
- **What failed, or was guessed wrongly:** Taking turns from the start would tie all senders together for composition, and multiply the edges of sound broadcasts. As the only remedy it took 87 s for 260 receivers.
