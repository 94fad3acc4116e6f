# Refuted: a timeline parses a model without a bound on memory

A lead from a tester that is a model.

The limit of 2,000,000 elements also charges for long names, and a member makes one timeline at a time. Models with 1.9 million places, or 950,000 transitions with an arc each, and names of 90 characters
were checked on a large node, which was then restarted with `--memory 64m`. Three timelines at once all got 200 within 5 s, and the node kept the lead and logged no warning. A request that
does run out of heap gets 503. Not tried: a PNML net near its limits, and a member whose heap is full of other work.
