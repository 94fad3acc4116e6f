# An export replaced another tool's graph, and a table with a user's column

Cases `clients7-export-replaces-foreign-aut` and `clients7-export-replaces-annotated-table`. Found by a tester, which is a model.

- **How it showed:** `export -o spec.aut` replaced a hand-written Aldebaran file. The same export, run again, replaced a table to which pyarrow had added a column.
- **Cause:** What others write too passed for proof: the format's header, and a key of the footer that pyarrow carries over. DOT's header was as weak.
- **Fix:** `OutputKind` also asks for the first edge's label, or the initial state's line, as every release writes them. `ExportFooter` asks for the library's signature, and for no other key.
- **Tests:** `OutputsSpareFilesTest.anOutputIsRefusedBeforeAnyChange` with two more files, and `soDoesATableThatAnotherProgramHasRewrittenWithItsMetadata`.
- **Cost:** A table whose footer is damaged just in that signature is refused until you delete it.
- **Left:** A text export that was edited below its first lines is still an export, as the manual now says.
