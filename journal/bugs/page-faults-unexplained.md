# The page did not explain faults

Case `page-faults-unexplained`. Found by a tester, which was a model.

- **How it showed:** It showed raw JSON, "Failed to fetch", or the name of an exception of Ratis.
- **Cause:** The page's files needed a leader, all errors were JSON, and any exception's text was passed on.
- **Fix:** The files need no leader. A refused page is told in words. The banner links to the other members. A lost lead has a plain message.
- **Test:** `ApiServerTest.aBrowserIsToldInWordsWhyItGetsNoPage`, `RequestServerTest.theEndOfALeadIsToldInPlainWords`, `WebPageTest.theFiguresOfAMemberThatHangsAreMarkedUntilItAnswers`.
- **Cost:** None known.
