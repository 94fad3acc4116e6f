# A secret was printed in place of the formulas, and of a model to time

Case `clients7-secret-still-printed`. Found by a tester, which is a model.

- **How it showed:** `check MODEL --formulas SECRET` and `bench model SECRET` printed it.
- **Cause:** `UnknownNames` looked only at the model's name, though the error may be of another argument. `bench model` labelled its lines with a name that it had not looked for.
- **Fix:** The same rule now holds for any file that an error calls unreadable. `bench model` refuses a missing model before it starts.
- **Test:** `MisplacedCredentialsTest.norIsOneInPlaceOfTheFormulasOrOfAModelToTime`.
- **Cost:** A missing file of formulas whose path has a digest is named `[hidden]`.
- **Left:** A local check of a file that holds only a secret quotes it in the syntax error, as it would any word.
