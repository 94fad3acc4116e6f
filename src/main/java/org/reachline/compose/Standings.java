package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far each layout of a {@link VariableOrderRace} has come, and what it may spend next. The more states a layout has found, the
 * more work it gets; every layout gets more in time, since a slow starter may still finish first. Not thread-safe.
 */
final class Standings {
    /** A trial starts afresh, so it is repeated only with this many times the work. */
    private static final double LEAST_GROWTH = 2.5;

    private final Map<Integer, Standing> byLayout = new TreeMap<>();

    /** A layout's turn, and the most work that its search may take. */
    record Trial(int layout, long work) {}

    private record Standing(int layout, long work, BigInteger states) {}

    void record(int layout, long work, BigInteger states) {
        byLayout.put(layout, new Standing(layout, work, states));
    }

    /** Returns what a layout found in its last trial. */
    BigInteger states(int layout) {
        return requireNonNull(byLayout.get(layout)).states();
    }

    /** Returns the layout that has found most states; of equals, the one that took least work. */
    int leader() {
        return ranking().getFirst().layout();
    }

    /** Returns the trials that are due to the layouts which have had one, the most promising first. The k-th gets a k-th of the work. */
    List<Trial> repeats(int favourite, long mostWork) {
        List<Trial> trials = new ArrayList<>();
        long rank = 0;
        for (Standing standing : ranking()) {
            if (standing.layout() != favourite) {
                long work = mostWork / ++rank;
                if (work >= LEAST_GROWTH * standing.work()) {
                    trials.add(new Trial(standing.layout(), work));
                }
            }
        }
        return trials;
    }

    private List<Standing> ranking() {
        return byLayout.values().stream()
                .sorted(Comparator.comparing(Standing::states).reversed().thenComparingLong(Standing::work))
                .toList();
    }
}
