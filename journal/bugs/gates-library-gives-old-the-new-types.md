# With `--library`, OLD was read with the revision's types

Found by a tester that is a model.

- **How it showed:** A broken edit of a type was "nothing new". With both folders given, the revision got OLD's types and was "ok".
- **Cause:** Both models were collected with one list of libraries, and each searched any folder below its controller, also the other model's.
- **Fix:** `Checkouts` tells the two folders from the models' paths. `Libraries` gives each model its own copy of a library, and hides the other checkout from every search. A library without a copy is searched last, after the whole of the model's own checkout.
- **Test:** `ComparedLibrariesTest`, with 17 layouts.
- **Cost:** A type that OLD took from the revision's library, while its own copy of that folder lacks it, now makes OLD invalid.
- **Left:** Two models in one folder share all files, as they must. OLD is read once, so among many revisions it is kept apart from one.
