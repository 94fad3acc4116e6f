# One node could confirm a leader twice

A lead of a tester, shown by a fixer in a unit test only; both are models.

- **Cause:** A node that a connection file and the members' list put on different machines is asked twice. If its log grew between its answers, both counted, so a restarted member could take a minority's word for a leader.
- **Fix:** Confirmations are counted by name.
- **Test:** `SurveyTest.aNodeThatAnswersTwiceConfirmsOnce`.
