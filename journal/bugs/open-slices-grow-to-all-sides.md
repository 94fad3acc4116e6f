# A slice grew to all sides at once

Case `open-slices-grow-to-all-sides`. Found by a reader that is a model.

- **How it showed:** A wait at a merge of eleven dryers stayed open, though five stations bound it.
- **Cause:** The layer that had the next station downstream also had all the other dryers.
- **Fix:** A failed proof names the marking in which the wait passed its limit. The slice then gains one station that is waited for there, and so on.
- **Test:** `OpenVerdictsTest.aWaitAtAMergeIsBoundedByTheStationsBehindIt`.
