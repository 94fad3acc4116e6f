# The API's constants do not reach the old model

- **Case:** `clients-api-constants-skip-old`.
- **Found by:** A tester, which is a model.
- **Showed:** With `questions.constants`, a new finding was called known over HTTP, and new by the command.
- **Cause:** Only the command copied constants and formulas to the old model, and nothing copied the ignored tools.
- **Fix:** `OldModel` does all three, for the command and for the driver.
- **Test:** `OldModelTest` and `ClusterJobTest.theOldModelGetsTheConstantsOfTheJob`.
- **Cost:** None.
