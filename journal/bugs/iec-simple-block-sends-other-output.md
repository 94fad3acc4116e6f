# A simple block without states sent another output than in 4diac

A model found and fixed it.

**How it showed.** Reading `FBTImporter.parseSimpleFB` showed that it sends the first output of the event's type, and never runs an algorithm of another name.

**Cause.** The reader went by position, and fell back on the first algorithm.

**Fix.** It follows the importer. The only algorithm of a block with one event may still have any name.

**Tests.** `BlockWiringTest.aSimpleBlockWithoutStatesAnswersWithTheFirstOutputOfTheEventsType`.

**Cost.** An event without an algorithm of its name is refused.
