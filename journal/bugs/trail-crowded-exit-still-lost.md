# An exit with nothing behind it still takes the room of the only trace

Case `trail-crowded-exit-still-lost`. Found by the tester `trail`, which is a model. 22f48e5 has it too.

**How it showed.** A finding 130,000 steps deep behind a switch had no trace, if (a) a switch to the same target that is too far for any trace was declared first, or (b) a switch led back into the group.

**Cause.** (a) Exits without paths all count as equally long, and only the first was asked for again. (b) The new path started at the nearest entry, which is entered only through that very exit.

**Fix.** `CrowdedPaths` asks for all crowded exits to a target whose route lacks its last path. If only some entries of the group have whole routes, it also asks from those alone.
The question from all entries stays, since the exit may be open only from one whose own route is being asked for.

**Tests.** `LongTracesTest.anExitThatIsTooFarDoesNotHideANearerOneToTheSameTarget` and `anExitIsSoughtFromAnEntryThatCanBeReachedWithoutIt`.

**Cost.** Only where paths have given way: one more task for such a group.

**Left.** There is one round of questions, so a route that needs a first exit's path to choose the entry of a second may stay without its trace.

A recheck showed it: a trace of 230,010 steps is left out if the entry's own route has given way too. It is there without the first rivals, or without the switch back.
`LongTracesTest.anExitIsSoughtFromAnEntryWhoseOwnRouteGaveWay` is expected to fail. No fix was tried.
