# The warning about an overruled retention advised what `cluster up` cannot do

A lead of a tester, shown by a fixer; both are models.

- **How it showed:** The leader advised to restart every member without `--retention-days`. `cluster up` remembers the value, and passes it to each node that it starts.
- **Fix:** The warning advises to restart with the catalog's present value, which it names, and then with the lower one. That works for any node, and the first step shortens nothing.
- **Test:** `MembersRetentionTest.theWarningNamesAValueByWhichAnOverruledOneComesToCount` follows the logged advice. Both steps were also run with `cluster up` on three processes.
