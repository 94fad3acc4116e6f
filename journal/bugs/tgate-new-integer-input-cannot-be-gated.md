# A new integer input of a controller alone could not be compared

Found by a tester that is a model, in the mended gate.

- **How it showed:** With `--range K=0..3` the old model was refused for lacking `K`, and without it the revision was.
- **Cause:** The old model got all options of the revision.
- **Fix:** It gets a `range` or `anytime` only if it has that variable or event, as with constants. The revision still refuses a misspelt one. `trigger` and `application` are not left out, since the models would then be asked different things.
- **Test:** `ControllersAloneTest.theOldModelGetsOnlyTheOptionsOfWhatItHas`.
- **Cost:** None.
- **The reverse,** a revision that drops such an input, was mended later: the command leaves out for the revision what only the old model has (`ComparedOptionsTest`). That would have passed an input that is renamed and narrowed, so an input that is gone is a loss if new ones come and none takes all its values. This also stops a BOOL input that replaces an integer one with a `--range`.
