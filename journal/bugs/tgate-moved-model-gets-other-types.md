# A moved model, or a second revision, got another checkout's types

Found by a tester that is a model, in the mended gate.

- **How it showed:** `new/plc/line1/main.tnces` against `old/plc/main.tnces` with `--library new/types` passed a broken type. So did the second of two revisions.
- **Cause:** A copy was sought only at the same path from the model's folder. A library without one stayed an ordinary library, and revisions were not kept apart from each other.
- **Fix:** `ComparedLibraries` seeks the copy from each folder that may be the checkout's root, and for each library against the model that is nearest to it. Two possible copies are refused unless one is given too. So is borrowing a type of which another version lies in those folders. Reading that version instead was rejected: the folder around a checkout may be `/tmp`.
- **Test:** `ComparedLibrariesTest`.
- **Cost:** Exit 2 where the paths are ambiguous. Giving both libraries settles it.
- **Left:** A library that lies equally near to both models, and has no namesake around either, serves both, as the manual says.
