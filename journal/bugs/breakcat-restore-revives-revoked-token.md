# Two kinds of restore got past the birthmark

Case `breakcat-restore-revives-revoked-token`. Found by a tester, which was a model.

- **How it showed:** A backup of 0.5.0 was put into a data folder that had a `lock`, and a revoked token worked. So it did after a backup and restore by hard links.
- **Cause:** A copy without a mark was believed unless something spoke against it. A hard link is the same file as the mark.
- **Fix:** A copy without a mark is never believed. The upgrade marks it, once for each data folder (`UpgradeMarks`). A mark is made void before it is replaced or its copy is given up, which reaches its links.
- **Test:** `UpgradeMarksTest`, `BirthmarkTest`.
- **Cost:** None known.
- **What failed, or is left:** The first fix had the default the wrong way round. A whole data folder of 0.5.0 that is put back still looks like an upgrade.
