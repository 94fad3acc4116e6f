package org.reachline.shard.timed;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.List;
import org.reachline.graph.Tally;
import org.reachline.symbolic.Moves;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StateSets;
import org.reachline.task.MemoryAccount;

/**
 * Chooses which states the {@link EdgeCensus} is shown, and when. One thread uses it at a time.
 *
 * <p>States are counted most cheaply as they are expanded, since their moves are at hand and their images tell which have no
 * edges. That is given up for a group once it is incomplete, and for all once the same large sets keep growing. States that
 * are at rest or may be standstills are left out, so that their group is gone through at the end.
 */
final class CountingPlan implements MarkingStore.Watcher {
    /** Counting a marking at the end costs as much as counting the sets whose images take about so many words. */
    private static final int WORDS_PER_MARKING = 8;

    private static final int FEW_WORDS = 100_000;

    /** Counting restored markings holds up the search, so it is done only for those that move while it is young. */
    private static final int MOST_RESTORED = 1 << 18;

    private static final int RESTORED_AT_ONCE = 64;

    private final SetGraph graph;
    private final GoalWatch goals;
    private final EdgeCensus census;
    private final int[] groups = new int[StateSets.CAPACITY];

    /** The groups whose states are not to be counted now. */
    private final boolean[] skipped = new boolean[ShardFunction.GROUPS];

    /** Markings that have arrived with their visited sets, and are yet to be counted. */
    private final RecordQueue restored;

    private int restoredCount;
    private boolean early = true;
    private long repeatedWords;

    CountingPlan(SetGraph graph, GoalWatch goals, MemoryAccount memory) {
        this.graph = graph;
        restored = new RecordQueue(graph.codec().words(), memory);
        this.goals = goals;
        census = new EdgeCensus(graph);
    }

    @Override
    public void left(int group) {
        census.forget(group);
        skipped[group] = false;
    }

    @Override
    public void restored(int[] markings, int at, int shard, int visited) {
        if (early && restoredCount < MOST_RESTORED && !skipped[ShardFunction.groupOf(shard)]) {
            restoredCount++;
            restored.add(markings, at, visited, shard);
        }
    }

    /** Counts the markings that were just restored, before any set is collected or any marking leaves. */
    void countRestored(StateSets sources, Moves moves) {
        while (!restored.isEmpty()) {
            for (sources.size = 0;
                    sources.size < Math.min(RESTORED_AT_ONCE, sources.capacity()) && !restored.isEmpty(); ) {
                int record = restored.remove();
                sources.add(restored.cells, record, restored.first(record));
            }
            graph.findMoves(sources, moves);
            if (chooseEarly(sources)) {
                count(sources, moves);
            }
            graph.sets().diagrams().tidy();
        }
        restored.trim();
    }

    /** Leaves all that is not yet counted to the end. */
    void giveUp() {
        early = false;
    }

    /** Markings that were visited before have been expanded again, which has made nodes of so many words. */
    void recordRepetition(long words, MarkingStore store) {
        repeatedWords += words;
        early &= repeatedWords <= FEW_WORDS + WORDS_PER_MARKING * store.size();
    }

    /** Marks those of some newly visited sources that are to be counted, and tells if any is. Their moves are known. */
    boolean chooseEarly(StateSets sources) {
        if (!early) {
            return false;
        }
        boolean any = choose(sources);
        for (int source = 0; any && source < sources.size; source++) {
            sources.counted[source] = sources.counted[source]
                    && !goals.mayHaveStandstill(source)
                    && !graph.anyAtRest(sources, source, sources.sets[source]);
        }
        return any;
    }

    /** Counts the chosen sources, whose images have been found. */
    void countExpanded(StateSets sources, Moves moves, MarkingStore store) {
        graph.countEdgesOfImages(sources, moves);
        census.add(sources, groups, moves);
        for (int source = 0; source < sources.size; source++) {
            skipped[groups[source]] |= !isComplete(groups[source], store);
        }
    }

    /** Counts the chosen sources, which are not expanded. */
    void count(StateSets sources, Moves moves) {
        graph.countEdges(sources, moves);
        census.add(sources, groups, moves);
    }

    /** The search has ended. From now on just the groups that are not complete are chosen. */
    void beginEnd(MarkingStore store) {
        early = false;
        for (int group = 0; group < skipped.length; group++) {
            skipped[group] = isComplete(group, store);
            if (!skipped[group]) {
                census.forget(group);
            }
        }
    }

    boolean isSkipped(int group) {
        return skipped[group];
    }

    /** Marks the sources of the groups that are not skipped, and tells if there is any. Their moves are known. */
    boolean choose(StateSets sources) {
        boolean any = false;
        for (int source = 0; source < sources.size; source++) {
            groups[source] = ShardFunction.groupOfClocks(sources.clockHash(source));
            sources.counted[source] = !skipped[groups[source]];
            any |= sources.counted[source];
        }
        return any;
    }

    /** All groups have been counted. */
    List<Tally> tallies(MarkingStore store) {
        List<Tally> tallies = census.tallies();
        checkState(
                Arrays.equals(tallies.stream().mapToLong(Tally::states).toArray(), store.states()),
                "the states that were counted are not those that were visited");
        return tallies;
    }

    private boolean isComplete(int group, MarkingStore store) {
        return census.statesOf(group) == store.statesOf(group);
    }
}
