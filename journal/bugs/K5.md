# K5: PNML meaning under an unknown name is taken for layout

Case `K5`. A model found it in the project's own documents, and no tester has a case for it. Still open.

A15 holds: the counts are those of the standard's net, to which tool data adds nothing. The manual states the limit next to I6. No fix is possible: a name
that the reader does not know cannot be told from layout, and refusing all of those would refuse the files of the editors that I5 names. What could be
fixed is: a *known* word now counts wherever it stands in tool data (`bugs/clients-pnml-tool-data-unsearched.md`), and in names and graphics
(`bugs/lead-pnml-labels-in-graphics.md`). `PnmlTest.aWeightUnderAnUnknownNameIsNotPassedOver` is expected to fail.
