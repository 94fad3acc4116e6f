# A secret was printed as the name of a result

No case. Found by the fixer of [the bug before](breakcat3-connection-text-still-printed.md), which was a model.

- **How it showed:** `check SECRET`, `submit SECRET` and `result SECRET` printed it, also in JSON and JUnit. `--cluster ./SECRET` printed one that was chosen by hand.
- **Cause:** A result names its model as given, since a digest has a secret's form. And any value of `--cluster` that began with a folder passed for a path.
- **Fix:** An argument that is neither a file nor a job, and does not end as a model's name does, has its credentials hidden (`UnknownNames`): by their form, and the connection file's own by their text.
  `--cluster` is quoted only if it exists or ends in `.json`.
- **Tests:** `MisplacedCredentialsTest.aBareSecretInPlaceOfAModelIsNotQuoted`, which was a known issue, and `norIsASecretThatWasChosenByHand`, both seen to fail before.
- **Cost:** A missing model whose path has a digest and no model's ending is named `[hidden]`. A missing connection file without `.json` is not named.
- **No fix:** A secret that was chosen by hand is like any mistyped path, to a command that has not read the connection file. `evenByACommandThatDoesNotKnowIt` is expected to fail.
