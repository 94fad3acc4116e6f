package org.reachline.compose;

import java.util.Comparator;
import java.util.List;

/**
 * Picks a layout by rounds of trials, each with fewer entrants and more work for each. Which layout has found most states
 * after a hundredth of a task's work tells well which will need least for all of it.
 */
final class Knockout {
    private static final List<Round> ROUNDS = List.of(new Round(0.5, 4), new Round(0.25, 1), new Round(0.25, 1));

    /** A round's share of all work, and how many challengers may survive it. */
    private record Round(double share, int survivors) {}

    private record Result(int layout, double states) {}

    /** A search from the start, which ends after so much work. */
    interface Trial {
        double statesFound(int layout, long work);
    }

    private Knockout() {}

    /** Returns the favourite, unless a challenger beats it in every round, and by a factor of {@code margin} in the last. */
    static int winner(int favourite, List<Integer> challengers, long work, double margin, Trial trial) {
        List<Integer> left = challengers;
        for (int index = 0; index < ROUNDS.size() && !left.isEmpty(); index++) {
            Round round = ROUNDS.get(index);
            long each = (long) (work * round.share() / (left.size() + 1));
            double toBeat = trial.statesFound(favourite, each) * (index == ROUNDS.size() - 1 ? margin : 1);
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
