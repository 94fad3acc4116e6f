# Slow uploads kept the operator from revoking their token

Case `clients-slow-uploads-block-revoke`. Found by a tester, which was a model.

- **How it showed:** Three unfinished uploads of 24 MiB made `token revoke` exit 3.
- **Cause:** All bodies shared 72 MiB, with no share and no deadline. At 4,096 connections the server stopped accepting.
- **Fix:** The first 16 KiB of a body are free, and a holder gets two thirds of the rest at most. A request that lacks room resets transfers that stall (`TransferRoom`). One connection too many resets one of the caller that has the most (`Connections`).
- **Test:** `RevocationTest.oneHoldersUploadsKeepNobodyOut` and `oneHoldersConnectionsKeepNobodyOut`.
- **Cost:** While memory is short, a slow client may have to repeat its request.
- **What failed, or is left:** A least rate for all transfers was dropped on paper: the command promises to work down to 1 KiB/s.
