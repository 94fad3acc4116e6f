# A borrower in `catalog recover` needs twice the room that is checked

A lead of a tester, judged by a fixer from the code; both are models. It was not run, and nothing was changed.

- **True:** The borrower holds the fetched files and the new copy at once, and the check asks only for room for one.
- **Why it stays:** The borrower is already the new member with the most room, so a stricter check could choose no better one. It could only refuse, also where the new copy is smaller and would fit.
  If the disk fills, the fetched files and the draft are deleted before any copy is superseded, and the command fails with the disk's error. The manual says that the room is needed twice.
