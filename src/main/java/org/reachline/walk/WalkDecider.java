package org.reachline.walk;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.reachline.decide.Board;
import org.reachline.decide.Decider;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.Model;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Answers a board's questions by one slice of guided random walks. It posts only what real runs show: failures, the goals of
 * {@code EF}, and the configurations, firings, triggers and times that it has met.
 *
 * <p>The walks form several series, which run side by side in rounds and share and post their findings between them. Each has its own configurations. What a slice posts depends on its
 * seed, its size and what the board holds, but not on the number of cores.
 *
 * @param movesPerTransition the slice's work for each transition of each configuration, so that a small model gets little
 * @param mostMoves the limit of that work
 */
public record WalkDecider(long seed, long movesPerTransition, long mostMoves) implements Decider {
    /** The slice to run before any proof. It takes a large plant about a second of one core. */
    public static final WalkDecider FIRST = new WalkDecider(1, 400, 1_000_000);

    /** A tenth of that, for a model whose proofs must wait their turn. It finds most plain bugs. */
    public static final WalkDecider BRIEF = new WalkDecider(3, 40, 100_000);

    /** The slice for what the proofs have left open, and for the bounds that no run has met. */
    public static final WalkDecider LONGER = new WalkDecider(2, 2_000, 10_000_000);

    private static final long MOVES_OF_A_SERIES = 250_000;
    private static final int MOST_SERIES = 16;

    /** A round that finds a new failure is not counted, up to the work of so many slices, and up to so many moves. */
    private static final int SPARE_SLICES = 3;

    private static final long MOST_SPARE_MOVES = 3_000_000;

    /** All verdicts wait for a slice that only turns bounds into values. So that has less work. */
    private static final long MOST_MOVES_FOR_BOUNDS = 2_000_000;

    /** About what the tables of a model take for each transition: once, and in each series. */
    private static final long SHARED_BYTES_OF_A_TRANSITION = 500;

    private static final long OWN_BYTES_OF_A_TRANSITION = 50;

    /** Rounds double from the first length on, so that an easy failure is posted at once. */
    private static final long FIRST_ROUND = 2_048;

    private static final long LONGEST_ROUND = 65_536;

    /** How many times shorter a trace must be to replace one that is posted. */
    private static final double GAIN_BETWEEN_ROUNDS = 4;

    private static final double GAIN_AT_THE_END = 1.25;

    /** Returns a slice like {@link #LONGER}, but with other walks than any named here. The number is not negative. */
    public static WalkDecider further(int number) {
        return new WalkDecider(BRIEF.seed + 1 + number, LONGER.movesPerTransition, LONGER.mostMoves);
    }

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
        if (board.isDecided()) {
            moves = Math.min(moves, MOST_MOVES_FOR_BOUNDS);
        }
        int count = Math.clamp(moves / MOVES_OF_A_SERIES, 1, MOST_SERIES);
        long tableBytes = transitions * (SHARED_BYTES_OF_A_TRANSITION + count * OWN_BYTES_OF_A_TRANSITION);
        try (MemoryAccount tables = resources.memory().newAccount();
                MemoryAccount paths = resources.memory().newAccount()) {
            tables.take(tableBytes);
            walk(seriesFor(board, count), moves, board, resources, paths);
        }
    }

    private static void walk(
            List<GuidedWalks> series, long moves, Board board, Resources resources, MemoryAccount paths) {
        WalkFindings findings = series.getFirst().findings();
        long left = moves / series.size();
        long spare = Math.min(SPARE_SLICES * moves, MOST_SPARE_MOVES) / series.size();
        for (long length = FIRST_ROUND; left > 0 && hasWork(board); length = Math.min(2 * length, LONGEST_ROUND)) {
            long round = Math.min(length, left);
            int failures = findings.failureCount();
            var _ = resources.map(series, walks -> {
                walks.run(round);
                return walks;
            });
            series.stream().skip(1).forEach(series.getFirst()::learnFrom);
            series.stream().skip(1).forEach(walks -> walks.learnFrom(series.getFirst()));
            post(findings.newsFor(board, GAIN_BETWEEN_ROUNDS), board, resources);
            series.forEach(walks -> walks.postSightings(board));
            series.forEach(walks -> walks.aim(board));
            paths.giveBack(paths.heldBytes());
            paths.take(GuidedWalks.heapBytesOfKeptWalks(series));
            if (findings.failureCount() > failures && spare >= round) {
                spare -= round;
            } else {
                left -= round;
            }
        }
        post(findings.newsFor(board, GAIN_AT_THE_END), board, resources);
    }

    /** Deals the configurations out among the series. If there are more series, several share one. */
    private List<GuidedWalks> seriesFor(Board board, int count) {
        WalkNets nets = new WalkNets(board.questions().model());
        WalkTargets targets = new WalkTargets(board);
        SplittableRandom random = new SplittableRandom(seed);
        int configurations = nets.model().configurations().size();
        List<GuidedWalks> series = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            Interruption.poll();
            BitSet share = new BitSet();
            for (int turn = index; turn < Math.max(count, configurations); turn += count) {
                share.set(turn % configurations);
            }
            series.add(new GuidedWalks(nets, targets, board.interpreter(), share, random.split()));
        }
        return series;
    }

    private static void post(Map<Question, Ruling.Failed> failures, Board board, Resources resources) {
        var _ = resources.map(List.copyOf(failures.entrySet()), failure -> {
            board.fail(failure.getKey(), failure.getValue());
            return true;
        });
    }

    private static boolean hasWork(Board board) {
        return !board.isDecided()
                || IntStream.range(0, board.questions().properties().size())
                        .anyMatch(property -> WalkTargets.isWanted(board, property));
    }
}
