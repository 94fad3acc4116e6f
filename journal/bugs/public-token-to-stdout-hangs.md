# `token create` into a pipe never ended

Case `public-token-to-stdout-hangs`. Found by a tester, which was a model.

- **How it showed:** With `-o /dev/stdout` the command printed nothing, and waited.
- **Cause:** It read its output first, to see whether that held a secret.
- **Fix:** It refuses anything but a regular file, whose mode it can set.
- **Test:** `ConnectionPipesTest.aCommandThatWouldWriteToItSaysSo`.
- **Cost:** None known.
