package org.reachline.walk;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.decide.Decider;
import org.reachline.decide.Resources;
import org.reachline.model.Model;

/**
 * Answers a board's questions by one slice of guided random walks. It posts only what real runs show: failures, the goals of
 * {@code EF}, and the configurations, firings, triggers and times that it has met.
 *
 * <p>The walks form several series, which run side by side in rounds and post between them. What a slice posts depends on its
 * seed, its size and what the board holds, but not on the number of cores.
 *
 * @param movesPerTransition the slice's work for each transition of each configuration, so that a small model gets little
 * @param mostMoves the limit of that work
 */
public record WalkDecider(long seed, long movesPerTransition, long mostMoves) implements Decider {
    /** The slice to run before any proof. It takes a large plant about a second of one core. */
    public static final WalkDecider FIRST = new WalkDecider(1, 100, 1_000_000);

    /** A tenth of that, for a model whose proofs must wait their turn. It finds most plain bugs. */
    public static final WalkDecider BRIEF = new WalkDecider(3, 10, 100_000);

    /** The slice for what the proofs have left open, and for the bounds that no run has met. */
    public static final WalkDecider LONGER = new WalkDecider(2, 1_000, 10_000_000);

    private static final long MOVES_OF_A_SERIES = 1_000_000;
    private static final int MOST_SERIES = 32;

    /** All verdicts wait for a slice that only turns bounds into values. So that has less work, in shorter series. */
    private static final long MOST_MOVES_FOR_BOUNDS = 2_000_000;

    private static final long MOVES_OF_A_SERIES_FOR_BOUNDS = 250_000;

    /** Rounds double from the first length on, so that an easy failure is posted at once. */
    private static final long FIRST_ROUND = 8_192;

    private static final long LONGEST_ROUND = 131_072;

    /** How many times shorter a trace must be to replace one that is posted. */
    private static final double GAIN_BETWEEN_ROUNDS = 4;

    private static final double GAIN_AT_THE_END = 1.25;

    @Override
    public void decide(Board board, Resources resources) {
        if (!hasWork(board)) {
            return;
        }
        Model model = board.questions().model();
        long transitions = model.configurations().stream()
                .mapToLong(configuration -> 1 + configuration.transitions().size())
                .sum();
        long moves = Math.min(mostMoves, movesPerTransition * transitions);
        long movesOfASeries = MOVES_OF_A_SERIES;
        if (board.isDecided()) {
            moves = Math.min(moves, MOST_MOVES_FOR_BOUNDS);
            movesOfASeries = MOVES_OF_A_SERIES_FOR_BOUNDS;
        }
        WalkNets nets = new WalkNets(model);
        WalkTargets targets = new WalkTargets(board);
        SplittableRandom random = new SplittableRandom(seed);
        List<GuidedWalks> series = Stream.generate(
                        () -> new GuidedWalks(nets, targets, board.interpreter(), random.split()))
                .limit(Math.clamp(moves / movesOfASeries, 1, MOST_SERIES))
                .toList();
        long left = moves / series.size();
        for (long length = FIRST_ROUND; left > 0 && hasWork(board); length = Math.min(2 * length, LONGEST_ROUND)) {
            long round = Math.min(length, left);
            var _ = resources.map(series, walks -> {
                walks.run(round);
                return walks;
            });
            series.forEach(walks -> walks.post(board, GAIN_BETWEEN_ROUNDS));
            series.forEach(walks -> walks.aim(board));
            left -= round;
        }
        series.forEach(walks -> walks.post(board, GAIN_AT_THE_END));
    }

    private static boolean hasWork(Board board) {
        return !board.isDecided()
                || IntStream.range(0, board.questions().properties().size())
                        .anyMatch(property -> WalkTargets.isWanted(board, property));
    }
}
