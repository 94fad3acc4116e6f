# A block that was not mapped ran

A model found it as a tester, and another fixed it.

**How it showed.** An alarm that 4diac would never deploy was raised.

**Cause.** Mappings only served to find the resource.

**Fix.** Such a block stays in the model, so that formulas can name it, but has no connection and never runs. A `never_fires` warning names it. A mapping that leads nowhere is refused.

**Tests.** `BlockSystemsTest.aBlockThatIsNotMappedNeverRunsAndIsNamed`.

**Cost.** An unmapped application beside a mapped one is only checked with `--application`.
