# Raising an overruled `--retention-days` shortened the retention

Case `census-leads`. A lead of a tester, shown by a fixer; both are models.

- **How it showed:** A sole member ran with 1 day, and was overruled by the catalog's 30. Restarted with 2 days, it kept jobs for 2.
- **Cause:** Any changed value counted as a wish to shorten. The manual says that only a lower one does.
- **Fix:** A higher value never lowers what a member stands for. The warning now says how to get any lower value: restart without the option, and then with it.
- **Test:** `MembersRetentionTest.raisingAValueThatWasOverruledShortensNothing`.
