# A sound checkpoint was given up if its holders were silent for long

A known issue, from the comparison of the manual with the requirements (X7), by a model.

- **How it showed:** After 30 s to 2 minutes the search began anew, and its next checkpoints deleted the sound one.
- **Cause:** Silent holders cannot be told from destroyed ones, and were taken for those.
- **Fix:** The search still begins anew, but the checkpoint is only *stranded*. Every later entry of the log names it, and no sweep takes it, until a new one has more states.
  `StrandedWatch` goes on asking for the file that was missing. Once that can be read, a search that is still behind goes back to it.
- **Test:** `SilentHoldersTest`, also with four more crashes in between. On four processes, both holders were killed and started again after the search had saved anew. It resumed 25,737,405 states, and counted rightly.
- **The old test could not pass:** its search of 1,728 states has been done again 173 s in, before the holders are back. Only a longer wait would have answered it. The new one has 15,625 states, the same absence, and demands exactly the saved states in place of any.
- **Cost:** Up to three more checkpoints on disk until they are overtaken. A return while other holders are still silent costs one more wait, so the pause between returns doubles.

A start from nothing that was once seen "with a checkpoint on a single node" did not show again. If that node was away, this was its cause; that is a guess.
