# A job that ends its drivers without a sign can take more than one member

Found by a model, and open. It has the cause of [task-takes-the-majority](task-takes-the-majority.md). b75c760 changed `CrashingNodesTest.aJobThatEndsItsDriversTakesAtMostOneMemberAndOthersGoOn` from kills to breakdowns, which hid the silent form.
That is back as `aJobThatEndsItsDriversWithoutASignTakesAtMostOneMemberAndOthersGoOn`. It fails, and is marked `@ExpectedToFail`: silent losses look like ordinary crashes, which may hold a job for only 30 s.
