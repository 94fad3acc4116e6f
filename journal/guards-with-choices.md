# Guards with `or`, `not` and parentheses

## The problem

A guard was a list of tests that must all hold, and some forty files relied on that. Interlocks are rarely plain
conjunctions. The parser's advice, "write two transitions", changes the model: where both alternatives hold there are two
edges, and under `firing concurrent` both can fire in one step.

## Options

None but the last was built, so there are no timings to compare.

| Option | Why not |
|---|---|
| One transition for each alternative, made exclusive | Every index of a transition changes: drivers, traces, `never_fires`, `live`. A table of n rows of two tests needs up to 2^n exclusive alternatives. |
| A list of clauses (conjunctive normal form) | The same table has 2^n clauses. |
| `Formula`, as invariants have | It has `not` above sums and comparisons, so each structural bound (`FutureBound`, `TimeLockProof`, `InstantCone`) would have to track signs. |
| **A tree of `and` and `or` over the old tests** (`TokenCondition`) | Chosen. Each `not` is moved into a test, so the tree is monotone, and every bound that was `allMatch` over the tests is now `passesIf` with the same predicate. |

A guard is the list of its conjuncts. One without a choice has the same tests as before, and takes the same paths in every engine.

## In each method

- **Timed exploration** learns decision trees from what the step rules read. It needed only that a choice reports its reads.
- **Composition.** A choice that reads only its own component is decided in the local state. Any other is *one* input of
  the space, whose value `CrossingSignals` builds as a constraint. So `ActionSearch` did not change, and the moves of a space do not grow
  with the alternatives. The price is that a mixed choice restricts nothing in the space itself.
- **Untimed tables** give each part a mask. A choice across parts is no product of masks, so it is worked out for each state
  that the masks allow (`SpanningChoice`). That is slower than a look-up; I did not measure by how much. A net with a choice is no longer "plain", and so does without
  `NetTables` and the layout by places.

Outputs that read outputs can double their tests at each link, and nest without end. So each reader pays the limit on elements for the tests
behind a signal, and the depth of the result is limited too.

## Checks

`MethodAgreementTest` has a third family of dense models with choices. Its models are so small that a probe exhausts them, so they never reach the untimed tables;
`RandomTasksTest` forces those. Once, by a temporary edit, the tests of time locks, bounds, causes, sets, properties and export ran on models with choices too, and passed.
