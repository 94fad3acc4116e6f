# `catalog replace` stopped halfway if it could not write the connection file

Case `ops-replace-stops-halfway-in-closed-folder`. Found by a tester, which is a model.

**How it showed.** It left four members.

**Cause.** It first wrote a file after it had added the node.

**Fix.** All three commands first rewrite the file with the same bytes, and refuse if that fails. The note of a replacement lies beside the file's real path.

**Test.** `ClosedConnectionFileTest`.

**Cost.** The file's date changes even if the command is then refused.
