# The web page showed no counterexample for a finding with a long name

Found by a tester, which is a model.

- **How it showed:** For a property named by 1,000 Chinese characters, the page said `The counterexample cannot be shown: URI Too Long`.
- **Cause:** It asked for the timeline by name. Each such character takes 9 bytes in a request, whose head may have 8 KiB.
- **Fix:** The page asks by number, with `counterexample=N`. The limit was not raised, since a proxy would have its own.
- **Test:** `WebPageTest.aFindingWithTheLongestNamesIsShownAndNoOther`. Chromium on a real node showed the fault before, and the steps after.
- **Cost:** The page must count as `Findings.counterexamples` does. Other programs still get 414 for so long a `finding`, and can ask by number too.
