package org.reachline.compose;

import java.util.Comparator;
import java.util.List;

/**
 * Picks a layout by rounds of trials, each with fewer entrants and more work for each. A layout that finds more states early
 * mostly needs less work in the end. But such a lead shrinks, so it must be large.
 */
final class Knockout {
    private static final List<Round> ROUNDS =
            List.of(new Round(0.5, 4, 1), new Round(0.25, 1, 1), new Round(0.25, 1, 2));

    /** A round's share of all work, how many challengers may survive it, and by what factor they must beat the favourite. */
    private record Round(double share, int survivors, double margin) {}

    private record Result(int layout, double states) {}

    /** A search from the start, which ends after so much work. */
    interface Trial {
        double statesFound(int layout, long work);
    }

    private Knockout() {}

    /** Returns the favourite, unless a challenger beats it in every round. */
    static int winner(int favourite, List<Integer> challengers, long work, Trial trial) {
        List<Integer> left = challengers;
        for (int index = 0; index < ROUNDS.size() && !left.isEmpty(); index++) {
            Round round = ROUNDS.get(index);
            long each = (long) (work * round.share() / (left.size() + 1));
            double toBeat = trial.statesFound(favourite, each) * round.margin();
            left = left.stream()
                    .map(layout -> new Result(layout, trial.statesFound(layout, each)))
                    .filter(result -> result.states() > toBeat)
                    .sorted(Comparator.comparingDouble(Result::states).reversed())
                    .limit(round.survivors())
                    .map(Result::layout)
                    .toList();
        }
        return left.isEmpty() ? favourite : left.getFirst();
    }
}
