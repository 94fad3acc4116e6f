# A new product was blamed for an old `allow`

Found by a tester that is a model.

- **How it showed:** `allow unconnected_input in SpareOut` was "added" in the new product's configurations.
- **Cause:** The line was written out for each configuration before the models were compared.
- **Fix:** An `allow` keeps the name that it was written with, and one that OLD has counts in a new configuration. That holds for waived local properties too. `in Steel` in a top-level property had the same fault, and is now compared as it is written.
- **Test:** `SeededEditsTest`.
- **Cost:** Replacing `in Steel` by the list of its configurations needs a commit of its own.
- **Left:** An `allow` in a loop whose range grows still counts as new.
