# `--max-states` left `no_event_lost` undecided after a complete count

Case `max-states-costs-lost-events`. Found by a tester, which is a model.

- **How it showed:** It did so in 30 of 194 runs.
- **Cause:** The monitors add states after a loss, and the limit counted those too.
- **Fix:** If the count was within the limit, the monitored search gets a limit of its own, from the count.
- **Test:** `LostEventsTest.manyEventsCanBeLostInOneMoment`, whose limit is the model's own count.
- **Cost:** That search may hold more states than the limit says.
