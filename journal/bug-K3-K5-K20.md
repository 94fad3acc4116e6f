# Three known limits: K3, K5 and K20

They come from the project's own documents. No tester has a case for them.

## K3: `--new-only` exits 0 on a second cause of a known finding, and on a deleted invariant

No promise is broken: C9 and C10 say that findings are compared by name, and that "checks less" exits 0.

- A revision that deletes or changes an invariant that *held* is listed as checking less, now also after reordering and without a verdict of the old
  model. It first kept exit code 0, since scripts rely on that. But a revision can so break an invariant, delete it, and pass the gate. It is now `UNSURE`, which
  by C10 exits 3 and is an error in JUnit (`ComparisonTest.deletingAnInvariantThatTheRevisionBreaksIsNoPass`). The cost: a harmless edit of an invariant, or a new `allow`, needs a review too.
- One that deletes an invariant that *failed* already exited 3. One that rewrote it until it held exited 0 and called it fixed. That was false, and is
  fixed: see `bug-clients-weakening-missed.md`.
- A second cause cannot be told in general. It needs a map between the states of two different nets, which an edit does not give. Comparing the
  counterexamples would call known findings new whenever the shortest path changes. Calling every edited revision with a known finding unsure would leave the option no use.
  Without `--new-only` such a revision exits 1. `ComparisonTest.aSecondCauseOfAKnownFindingIsNoPass` is expected to fail.

## K5: PNML meaning under an unknown name is taken for layout

A15 holds: the counts are those of the standard's net, to which tool data adds nothing. The manual states the limit next to I6. No fix is possible: a name
that the reader does not know cannot be told from layout, and refusing all of those would refuse the files of the editors that I5 names. What could be
fixed is: a *known* word now counts wherever it stands in tool data (`bug-clients-pnml-tool-data-unsearched.md`), and in names and graphics
(`bug-lead-pnml-labels-in-graphics.md`). `PnmlTest.aWeightUnderAnUnknownNameIsNotPassedOver` is expected to fail.

## K20: every connection file holds the secret and the TLS key

No promise is broken: the manual says that whoever has the file can do everything, and no promise separates users from nodes. A fix is possible: a second
secret for clients, and a file without the key. That is a new feature with a new file format, and all files already handed out would need a change
of the secret. It was not made.
