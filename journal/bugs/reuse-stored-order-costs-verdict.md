# Yesterday's order of levels cost today's verdict

Case `reuse-stored-order-costs-verdict`. Found by a tester, which is a model.

**How it showed.** After a rewiring, a check of 1 s was undecided after 100 s on the warm store.

**Cause.** Stored states bring their order. Other orders were tried only while states were sought, not while they were counted, judged or traced.

**Fix.** If stored states have changed the order, a whole race without them is tried each time the work doubles, with a quarter of that work. If it gets further, in counts, verdicts or to the end, the stored states are dropped.

**Test.** `InheritedOrderTest`. The case takes 4 s against 2 s on an empty store.

**Cost.** A long composition whose inherited order differs from its own, and is good, does up to half as much work again. One of under about a second does none.

**What failed or was guessed wrongly.** Dropping stored states whenever judging takes long would have ended reuse for all lines with dear properties.
