package org.reachline.shard.timed;

import static org.reachline.clocks.Sets.EMPTY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.semantics.RandomWalk;
import org.reachline.symbolic.Moves;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StateSets;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.symbolic.marking.RegionFinder;
import org.reachline.symbolic.marking.Regions;

/**
 * Tells a search that is deep and narrow to start again with {@link Seeds}, and with {@link Regions} that let many owners
 * work apart. The figures are in {@code journal/deep-graphs.md}. One thread uses it at a time.
 *
 * <p>It looks only after many cheap batches of few markings, and then requires two things. A walk must find far more ahead
 * than lies behind. And a trial search from one state of that walk must soon have the same sets as the real one. Otherwise
 * the states that come from each seed would go on through the stretches of all later ones.
 */
final class DepthWatch {
    /** In batches for each unit of a portion's work. It looks again after four times as many, unless no seeds can help. */
    private static final int FIRST_LOOK = 2;

    private static final int LAST_LOOK = 32;
    private static final int MOST_VISITS_PER_BATCH = 12;
    private static final int MOST_VISITS_PER_MARKING = 4;
    private static final int MOST_WORK_PER_VISIT = 100;

    /** With fewer markings for each step of the walk, walking costs as much as it saves. */
    private static final int FEWEST_MARKINGS_PER_STEP = 3;

    private static final int LEAST_AHEAD_PER_BEHIND = 8;

    /** The stretch in which a seed's sets fill is searched twice. Seeds lie so many such stretches apart. */
    private static final int SPACING_PER_FILL = 16;

    private static final int WORK_PER_LEAST_SPACING = 16;
    private static final int SAMPLED_MARKINGS = 4096;

    private static final int SAMPLES_PER_LEG = 16;

    /** The walk ahead must pass so many, or a few without coming back to any. Fewer would keep too few owners busy. */
    private static final int AMPLE_REGIONS = 32;

    private static final int FEWEST_REGIONS = 4;
    private static final int MOST_MOVES_IN_A_REGION = 1 << 12;
    private static final int FEWEST_MOVES_IN_A_REGION = 1 << 7;
    private static final int WORK_PER_TRIAL_WORK = 4;
    private static final int TELLING_STEPS = 64;
    private static final int NEVER = -1;

    private final SetGraph graph;
    private final MarkingStore store;
    private final int portion;
    private final Supplier<ClockSetShards> newTrial;
    private long batches;
    private long visits;
    private long firstVisits;
    private long work;
    private long nextLook;

    /** {@code newTrial} gives empty tables. */
    DepthWatch(SetGraph graph, MarkingStore store, int portion, Supplier<ClockSetShards> newTrial) {
        this.graph = graph;
        this.store = store;
        this.portion = portion;
        this.newTrial = newTrial;
        nextLook = (long) FIRST_LOOK * portion;
    }

    /** A batch has visited some markings, some of them for the first time, for this much work. */
    void record(int batchVisits, int batchFirstVisits, long batchWork) {
        batches++;
        visits += batchVisits;
        firstVisits += batchFirstVisits;
        work += batchWork;
    }

    boolean isDue() {
        return batches >= nextLook;
    }

    void stop() {
        nextLook = Long.MAX_VALUE;
    }

    /**
     * Returns the encoding to start again with, if there is a better one. The store has all the markings of the search.
     *
     * @throws org.reachline.graph.OutgrownException if the walk finds a state that does not fit the codec
     */
    Optional<SetEncoding> look() {
        nextLook = batches < (long) LAST_LOOK * portion ? 4 * batches : Long.MAX_VALUE;
        if (visits > MOST_VISITS_PER_BATCH * batches
                || visits > MOST_VISITS_PER_MARKING * firstVisits
                || work > MOST_WORK_PER_VISIT * visits
                || store.size() > 2 * firstVisits) {
            return Optional.empty();
        }
        RandomWalk walk = new RandomWalk(graph.codec().nets());
        int behind = walkThroughStore(walk);
        RegionFinder finder = new RegionFinder(graph.codec().order());
        List<int[]> ahead = behind == 0 ? List.of() : walkAhead(walk, behind, finder);
        int fill = ahead.isEmpty() ? NEVER : stepsToFill(behind / 2);
        if (ahead.isEmpty() || fill != NEVER) {
            stop();
        }
        if (fill == NEVER) {
            return Optional.empty();
        }
        int spacing = Math.max(Math.ceilDiv(portion, WORK_PER_LEAST_SPACING), SPACING_PER_FILL * fill);
        sampleMoves(finder);
        return Optional.of(new SetEncoding(graph.codec().generosity(), spacing, chooseRegions(finder, ahead)));
    }

    /** Returns after how many steps the walk leaves the visited markings, or 0 if it does not do so soon. */
    private int walkThroughStore(RandomWalk walk) {
        for (int steps = 0; steps < store.size() / FEWEST_MARKINGS_PER_STEP; steps++) {
            if (store.visited(graph.codec().pack(walk.state())) == EMPTY) {
                return steps;
            }
            walk.step();
        }
        return 0;
    }

    /** Returns some markings of the next few legs, or none if one of those is not new. */
    private List<int[]> walkAhead(RandomWalk walk, int legSteps, RegionFinder finder) {
        List<int[]> markings = new ArrayList<>();
        for (int leg = 0; leg < LEAST_AHEAD_PER_BEHIND; leg++) {
            walk.beginLeg(legSteps);
            for (int step = 0; step < legSteps; step++) {
                State source = walk.state();
                walk.step();
                finder.add(source, walk.state());
                if (step % Math.ceilDiv(legSteps, SAMPLES_PER_LEG) == 0) {
                    markings.add(graph.codec().pack(walk.state()));
                }
            }
            if (!walk.legIsNew()) {
                return List.of();
            }
        }
        return markings;
    }

    /** Searches from the walk's state after some steps, and returns after how many more its sets are full, or {@link #NEVER}. */
    private int stepsToFill(int start) {
        RandomWalk walk = new RandomWalk(graph.codec().nets());
        for (int step = 0; step < start; step++) {
            walk.step();
        }
        try (ClockSetShards trial = newTrial.get()) {
            trial.beginTrial(walk.state());
            for (long left = work / WORK_PER_TRIAL_WORK; left > 0 && trial.expand(); ) {
                left -= portion;
            }
            for (int step = 0, fullInARow = 0; step < start; step++) {
                int[] marking = graph.codec().pack(walk.state());
                long full = graph.sets().diagrams().size(store.visited(marking));
                fullInARow = full > 0 && trial.statesAt(marking) >= full ? fullInARow + 1 : 0;
                if (fullInARow == TELLING_STEPS) {
                    return step + 1 - fullInARow;
                }
                walk.step();
            }
            return NEVER;
        }
    }

    /** The walk tells how far apart some moves are. The store also has those that the walk avoids. */
    private void sampleMoves(RegionFinder finder) {
        StateSets source = graph.newSources(1);
        Moves moves = graph.newMoves();
        StoreCursor cursor = new StoreCursor(store);
        for (long index = 0; cursor.advance(); index++) {
            if (index % Math.ceilDiv(store.size(), SAMPLED_MARKINGS) == 0 && cursor.visited != EMPTY) {
                source.size = 0;
                source.add(cursor.markings, cursor.at, cursor.visited);
                graph.findMoves(source, moves);
                graph.findImages(source, moves);
                for (int move = 0; move < moves.size; move++) {
                    finder.addOther(
                            graph.codec().unpack(source.markings, 0),
                            graph.codec().unpack(moves.targets, move * source.words));
                }
                graph.sets().diagrams().tidy();
            }
        }
    }

    /** Returns the largest regions of which the markings ahead pass enough, or null if even small ones will not do. */
    private @Nullable Regions chooseRegions(RegionFinder finder, List<int[]> markings) {
        for (int moves = MOST_MOVES_IN_A_REGION; moves >= FEWEST_MOVES_IN_A_REGION; moves /= 2) {
            Regions regions = finder.find(moves);
            MarkingCodec divided = graph.codec().with(regions);
            int[] path = markings.stream()
                    .mapToInt(marking -> divided.clockHash(marking, 0))
                    .toArray();
            long passed = Arrays.stream(path).distinct().count();
            long left = IntStream.range(1, path.length)
                    .filter(index -> path[index] != path[index - 1])
                    .count();
            if (passed >= AMPLE_REGIONS || (passed >= FEWEST_REGIONS && passed > left)) {
                return regions;
            }
        }
        return null;
    }
}
