# Refuted: a reused key with another `model` gets 201

A lead from a tester, which is a model. It happens, and is no bug.

- **Why:** `model` is only a label. The files and the options are equal, so the one job of that key has the right verdict. Other files or options get 409.
- **Wrong guess:** I made it a 409, and undid that when `JobLedgerTest.aKeyIsRefusedForAnyOtherSources` showed the behaviour to be meant. It would have broken a program that repeats a submission from another folder.
- **Change:** The API's manual now says that the job keeps its first name.
