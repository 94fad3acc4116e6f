package org.reachline.explore.forward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.RandomWalk;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/**
 * Tries whether seeds suit a graph. One search begins at the entries, and one at a state some way along a {@link RandomWalk}.
 * Both must follow that walk with little work for each step, or the graph is not narrow. And the seed's sets must soon
 * <i>fill</i>, that is, be as large as the others. Otherwise the states that come from each seed would go on through the
 * stretches of all later ones. One thread uses it at a time.
 */
final class SeedTrial {
    /** The seed lies so many steps along the walk. The sets are compared as far behind the fronts, where they have settled. */
    private static final int SEED_STEP = 256;

    private static final int MOST_STEPS = 1 << 14;
    private static final int MOST_WORK_PER_STEP = 8_000;

    /** A search has the work of so many steps in advance. */
    private static final int STEPS_OF_CREDIT = 16;

    /** The sets must be full for so many steps in a row. */
    private static final int TELLING_STEPS = 128;

    private static final int SAMPLED_MARKINGS = 4096;

    private final RandomWalk walk;
    private final List<int[]> path = new ArrayList<>();
    private final SetGraph graph;
    private final ClockSetShards whole;
    private final ClockSetShards seeded;
    private final int portion;
    private final MemoryAccount memory;
    private long work;
    private long seededWork;
    private int fullInARow;

    /** The tables are empty, and each call of their {@code expand} does about a {@code portion} of work. */
    SeedTrial(ClockSetShards whole, ClockSetShards seeded, int portion, MemoryAccount memory) {
        this.memory = memory;
        this.whole = whole;
        this.seeded = seeded;
        this.portion = portion;
        graph = whole.graph;
        walk = new RandomWalk(graph.codec().nets());
        List.of(whole, seeded).forEach(shards -> shards.assign(ShardMap.even(new byte[0], 1), 0));
        whole.addEntries();
    }

    /** Does a portion of work, or takes a step. Returns whether the trial goes on. */
    boolean advance() {
        int[] front = graph.codec().pack(walk.state());
        long mostWork = (long) MOST_WORK_PER_STEP * (path.size() + STEPS_OF_CREDIT);
        if (statesAt(whole, front) == 0) {
            work += portion;
            return work <= mostWork && whole.expand();
        }
        if (path.size() > SEED_STEP && statesAt(seeded, front) == 0) {
            seededWork += portion;
            return seededWork <= mostWork && seeded.expand();
        }
        if (path.size() == SEED_STEP) {
            seeded.sow(walk.state());
        }
        memory.take((long) Integer.BYTES * front.length);
        path.add(front);
        walk.step();
        if (path.size() > 2 * SEED_STEP) {
            int[] settled = path.get(path.size() - SEED_STEP);
            fullInARow = statesAt(seeded, settled) >= Math.max(1, statesAt(whole, settled)) ? fullInARow + 1 : 0;
        }
        return !succeeded() && path.size() < MOST_STEPS;
    }

    boolean succeeded() {
        return fullInARow == TELLING_STEPS;
    }

    /** It has succeeded. */
    int stepsToFill() {
        return path.size() - 2 * SEED_STEP - TELLING_STEPS;
    }

    /** It has succeeded. */
    long workPerStep() {
        return work / path.size();
    }

    /** Tells the source and target of some moves, also of such as the walk avoids. */
    void sampleMoves(BiConsumer<State, State> sample) {
        StateSets source = graph.newSources(1);
        Moves moves = graph.newMoves();
        StoreCursor cursor = new StoreCursor(whole.store);
        for (long index = 0; cursor.advance(); index++) {
            if (index % Math.ceilDiv(whole.store.size(), SAMPLED_MARKINGS) == 0 && cursor.visited != EMPTY) {
                source.size = 0;
                source.add(cursor.markings, cursor.at, cursor.visited);
                graph.findMoves(source, moves);
                graph.findImages(source, moves);
                for (int move = 0; move < moves.size; move++) {
                    sample.accept(
                            graph.codec().unpack(source.markings, 0),
                            graph.codec().unpack(moves.targets, move * source.words));
                }
                graph.sets().store().tidy();
            }
        }
    }

    /** Returns how many states of a marking a search has visited, or 0 while more are pending. */
    private static long statesAt(ClockSetShards search, int[] marking) {
        return search.graph.sets().store().weight(search.store.visited(marking));
    }
}
