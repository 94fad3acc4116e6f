# A type was read from a namesake of another package

A model found it as a tester, and another fixed it.

**How it showed.** `Motor` became `simulation::Motor`, and so did `drives::Motor` when its library was forgotten.

**Cause.** Packages were only a preference, imports were not read, and a link from a name to its file was shared by a folder.

**Fix.** `NameScope` resolves a name as 4diac's `ImportHelper` does. Links are kept for each file.

**Tests.** `BlockPackagesTest`. Three older tests had named `my::Setter` for a file without a package; it now has that package..

**Cost.** A file without a package no longer serves a name with one.
