# One member's low retention deleted old results

Case `operator-K8-low-retention`. Found by a tester, which is a model: a worker that `catalog replace` promoted led with its own `--retention-days`, and deleted what had been accepted for a year.

**Cause.** The retention was the leader's option, and the catalog stored none.

**Fix.** `RetentionLedger` stores what each member stands for, and the longest counts. A new member stands for at least the catalog's value, and a member changes its stand only by starting with another value. Leaving the option out changes nothing.
A catalog of an earlier release expires nothing until all its members have been heard once, and then takes their longest value.

**Test.** `MembersRetentionTest`.

**Cost.** A new key in the catalog, which earlier releases ignore. To shorten the retention to the very value that a member was promoted with, that member must start once without the option. The leader logs when it overrules a member.

The first idea, to lower the value once every member has a lower one, fails this case: after a sole member is replaced, every member has.
