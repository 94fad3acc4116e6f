# Jobs with one wide contest formula ended every node

Case `sieve-wide-formula-kills-all-nodes`, found by a tester that is a model. It came with the fix of [leads-wide-formula-refused](leads-wide-formula-refused.md), and no release has it.

- **How it showed:** Twelve tiny nets with a property of 1.9 million terms filled the heaps of three nodes of 8 threads and 128 MiB.
- **Cause:** Each driver thread kept a whole `<property>` as a tree of over 200 MB.
- **Fix:** That fix is undone, so such a property is refused again. The older bug is the smaller one, and is open.
- **Test:** `PnmlQuestionsTest.aPropertyThatWouldFillTheHeapIsRefusedWhileItIsRead`. Its 1.9 million elements were within the undone limit.
- **Checked** by `check`, a model that did not write the test. With `XmlCursor` as of 58026dc7 it fails, since nothing is refused, and with the fix it passes.
  It is stricter than the test of the undone limit that it replaces: it demands a refusal of fewer elements.
