# One watchdog made `deny never_fires` undecidable

Found by a tester, a model, as `daily-watchdog-leaves-never-fires-open`. A model mended it.

- **How it showed:** all verdicts were known at once, and the check then counted until its limit, for a transition that the library allows never to fire.
- **Cause:** `DecidedWarnings` doubted each transition that no walk had fired, also those that can get no warning.
- **Fix:** `IdleTransitions` doubts only those that `Warnings` could name.
- **The same kind:** a transition that is really dead also needed a count. Under `deny never_fires` the first two passes now try to prove that, as they do for a trigger that never comes.
- **Test:** `AllowedIdleTransitionTest`.
