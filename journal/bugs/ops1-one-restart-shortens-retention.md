# One member's restart shortened the retention

Case `ops1-one-restart-shortens-retention`. Found by a tester, which is a model.

**How it showed.** The member that had raised it started with a low value, and results were deleted at once.

**Cause.** The others still stood for the value from before the rise.

**Fix.** When the retention rises, every member stands for the new value. A member without the option, or one that this leader has not heard, stands for the present one.
While a shortening is under way, the leader no longer advises a restart with the longer value.

**Test.** `MembersRetentionTest`, the last two tests.

**Cost.** A value that one member raised by mistake takes restarts of all to undo, as the manual says.

**Wrong guess.** The first fix trusted the stands that 0.5.0 had stored. Another tester, also a model, showed the loss on an upgraded catalog (`breakcat-upgraded-retention-shortened-by-one`).
They are now raised when they are first read (`RetentionTest`). A shortening that was half done before the upgrade must be begun again.
