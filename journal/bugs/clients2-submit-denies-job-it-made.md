# `submit` denied a job that it had made

Case `clients2-submit-denies-job-it-made`. Found by a tester, which is a model.

- **How it showed:** A model of 90,000 instances, from a heap of 128 MB, was printed as `failed` without an id. Its job ran.
- **Cause:** The command reads each model after its receipt, only to tell mistakes early. Any other failure of that reading took the place of the receipt.
- **Fix:** A lack of room for that reading leaves the receipt as it is.
- **Test:** `LargeSubmissionTest.aJobHasItsIdThoughTheCommandHasNoRoomToReadItsModel`
