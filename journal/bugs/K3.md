# K3: `--new-only` exits 0 on a second cause of a known finding, and on a deleted invariant

Case `K3`. A model found it in the project's own documents, and no tester has a case for it. Fixed in part.

No promise is broken: C9 and C10 say that findings are compared by name, and that "checks less" exits 0.

- A revision that deletes or changes an invariant that *held* is listed as checking less, now also after reordering and without a verdict of the old
  model. It first kept exit code 0, since scripts rely on that. But a revision can so break an invariant, delete it, and pass the gate. It is now `UNSURE`, which
  by C10 exits 3 and is an error in JUnit (`ComparisonTest.deletingAnInvariantThatTheRevisionBreaksIsNoPass`). The cost: a harmless edit of an invariant, or a new `allow`, needs a review too.
- One that deletes an invariant that *failed* already exited 3. One that rewrote it until it held exited 0 and called it fixed. That was false, and is
  fixed: see `bugs/clients-weakening-missed.md`.
- A second cause cannot be told in general. It needs a map between the states of two different nets, which an edit does not give. Comparing the
  counterexamples would call known findings new whenever the shortest path changes. Calling every edited revision with a known finding unsure would leave the option no use.
  Without `--new-only` such a revision exits 1. `ComparisonTest.aSecondCauseOfAKnownFindingIsNoPass` is expected to fail.
