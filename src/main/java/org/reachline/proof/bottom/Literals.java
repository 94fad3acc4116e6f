package org.reachline.proof.bottom;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.Transition.Test;

/**
 * Numbers the tests that a proof can make of a marking. An even literal says that a place has at least so many tokens, and the next one denies that.
 * Those of one place are in a row, by rising thresholds. Immutable.
 */
final class Literals {
    private final List<Test> tests = new ArrayList<>();
    private final Map<Test, Integer> numbers = new HashMap<>();
    private final int[] firstOfPlace;

    /** Each place also gets the test whether it is marked. */
    Literals(int places, Stream<Test> needed) {
        List<TreeSet<Integer>> thresholds =
                Stream.generate(() -> new TreeSet<>(List.of(1))).limit(places).toList();
        needed.forEach(test -> thresholds.get(test.place()).add(test.threshold()));
        firstOfPlace = new int[places + 1];
        for (int place = 0; place < places; place++) {
            for (int threshold : thresholds.get(place)) {
                tests.add(new Test(place, threshold, true));
                tests.add(new Test(place, threshold, false));
            }
            firstOfPlace[place + 1] = tests.size();
        }
        tests.forEach(test -> numbers.put(test, numbers.size()));
    }

    int size() {
        return tests.size();
    }

    int of(Test test) {
        return Objects.requireNonNull(numbers.get(test));
    }

    Test test(int literal) {
        return tests.get(literal);
    }

    /** Returns the tests that a place has at least so many tokens, by rising thresholds. */
    List<Test> levelsOf(int place) {
        return tests.subList(firstOfPlace[place], firstOfPlace[place + 1]).stream()
                .filter(Test::atLeast)
                .toList();
    }

    /** Adds those of a place's literals to a set that pass a filter. */
    void addTo(BitSet some, int place, Predicate<Test> filter) {
        for (int literal = firstOfPlace[place]; literal < firstOfPlace[place + 1]; literal++) {
            if (filter.test(tests.get(literal))) {
                some.set(literal);
            }
        }
    }

    /** Whether no marking has both. */
    boolean contradict(int one, int other) {
        Test more = tests.get(one % 2 == 0 ? one : other);
        Test fewer = tests.get(one % 2 == 0 ? other : one);
        return more.place() == fewer.place()
                && more.atLeast()
                && !fewer.atLeast()
                && fewer.threshold() <= more.threshold();
    }
}
