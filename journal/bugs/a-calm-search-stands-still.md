# A calm search on 64 machines stood still for 10 to 33 s at a time

Found by a model that ran Kanban 12 on separate machines.

- **How it showed:** The count stood still, often just after a machine was named slow. One calm run had not ended after 130 s.
- **Cause:** Every such stand was a move in which one or two owners left. The scheduler asked for one at once when a machine was slow for a few seconds, and at 20 s of every run, to give one core to the job's own deciders.
- **Fix:** `HandOver` prices such a move by the members' memory. A search bears a slow member, or shares a core with a short task, until that has cost as much. See [the entry](../a-slow-machine.md).
- **Test:** The three tests of a search with many states in `EvacuationTest`.
- **Cost:** A machine that stays slow is left 5 to 20 s later. A task that takes a core from a large search has half of it for as long.
