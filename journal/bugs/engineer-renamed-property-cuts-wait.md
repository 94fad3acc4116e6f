# Renaming a property in one mode cuts its wait

- **Case:** `engineer-renamed-property-cuts-wait`.
- **Found by:** A tester, which is a model.
- **Showed:** A cycle of 3 + 6 units passed `within 7`, once the second mode had another name for the property.
- **Cause:** Nothing recorded which switches carry a wait over.
- **Fix:** `WaitRoutes` does, by the rule that the engines use.
- **Test:** `HiddenFaultsTest`.
- **Cost:** None.
