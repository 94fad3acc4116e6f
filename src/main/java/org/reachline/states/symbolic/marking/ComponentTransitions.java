package org.reachline.states.symbolic.marking;

import java.util.List;

/**
 * The transitions of one configuration on the places of one {@link PlaceComponent}, which are named by their indexes in it.
 * Signals, clocks, choices and tests of other places are left out, so it can do all that those places can, and perhaps more.
 *
 * @param concurrent whether a step may have several spontaneous transitions
 */
record ComponentTransitions(List<Integer> declared, List<Rule> rules, boolean concurrent) {
    /** Returns the largest of its tests' thresholds and the sum of its declared tokens. */
    long largestNumber() {
        return rules.stream()
                .flatMap(rule -> rule.tests().stream())
                .mapToLong(Test::threshold)
                .reduce(declared.stream().mapToLong(tokens -> tokens).sum(), Math::max);
    }

    /** One transition. */
    record Rule(List<Arc> takes, List<Arc> puts, List<Test> tests, boolean spontaneous) {
        boolean passesTests(int[] tokens) {
            for (Test test : tests) {
                if (tokens[test.place()] >= test.threshold() != test.atLeast()) {
                    return false;
                }
            }
            return true;
        }

        boolean hasTokens(int[] tokens) {
            for (Arc take : takes) {
                if (tokens[take.place()] < take.weight()) {
                    return false;
                }
            }
            return true;
        }
    }

    record Arc(int place, int weight) {}

    record Test(int place, int threshold, boolean atLeast) {}
}
