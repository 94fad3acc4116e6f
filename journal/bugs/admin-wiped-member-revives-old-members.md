# A member that was catching up revived its former fellows

Case `admin-wiped-member-revives-old-members`, found by a tester that is a model.

**How it showed.** After two replacements, the third member lost its disk, and lost touch with the others while its copy arrived. It called in the two former members, and they served part of the log: 21 of 27 results were 404 for good.

**Cause.** Each past list of members in the log was taken for the present one, and sent in surveys.

**Fix.** The roster never goes back, and the log's members count only once it has reached the roster.

**Test.** `OlderMembersTest.aMemberThatIsCatchingUpCallsInNoFormerMembers`.

The rules and their costs are in [old-members.md](../old-members.md).
