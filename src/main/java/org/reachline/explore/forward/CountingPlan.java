package org.reachline.explore.forward;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.explore.tables.StateCounts;
import org.reachline.states.graph.Tally;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/**
 * Chooses which states the {@link EdgeCensus} is shown, and when. One thread uses it at a time.
 *
 * <p>States are counted most cheaply as they are expanded, since their moves are at hand and their images tell which have no
 * edges. That is given up for a group once it is incomplete, and for all once the same large sets keep growing. States that
 * are at rest or may be standstills are left out, so that their group is gone through at the end.
 */
final class CountingPlan {
    /** Counting a marking at the end costs as much as counting the sets whose images take about so many words. */
    private static final int WORDS_PER_MARKING = 8;

    private static final int FEW_WORDS = 100_000;

    private final SetGraph graph;
    private final GoalWatch goals;
    private final MarkingStore store;
    private final StateCounts visited;
    private final EdgeCensus census;
    private final int[] groups = new int[StateSets.CAPACITY];

    /** The groups whose states are not to be counted now. */
    private final boolean[] skipped = new boolean[ShardFunction.GROUPS];

    /** Fresh zones may have states that were known, so they are never counted early. */
    private boolean early;

    /** The groups whose sums are from an interrupted count at the end. Their standstills have been sighted. */
    private final BitSet countedAtEnd = new BitSet();

    private long repeatedWords;
    private long followedWords;

    /** {@code visited} has the states that it could have been shown. */
    CountingPlan(SetGraph graph, GoalWatch goals, MarkingStore store, StateCounts visited) {
        this.visited = visited;
        this.graph = graph;
        this.goals = goals;
        this.store = store;
        census = new EdgeCensus(graph);
        early = graph.sets().areDiagrams();
    }

    /**
     * Returns the sums of all of a group's visited states, by configuration. There are none unless it is complete. Whoever
     * takes them never goes through the group, so sums from after {@link #beginEnd} would hide its states at rest.
     */
    Map<Integer, Tally> sumsOf(int group) {
        return isComplete(group) && !countedAtEnd.get(group) ? census.sumsOf(group) : Map.of();
    }

    /** Takes another owner's {@link #sumsOf sums}. All the states that they cover are arriving here. */
    void add(int group, Map<Integer, Tally> sums) {
        census.add(group, sums);
    }

    /** A member of a team begins a burst with its owner's plan. */
    void follow(CountingPlan owner) {
        System.arraycopy(owner.skipped, 0, skipped, 0, skipped.length);
        early = owner.early;
        repeatedWords = owner.repeatedWords;
        followedWords = repeatedWords;
    }

    /** Takes what a member has counted and learnt in a burst. */
    void takeAll(CountingPlan member) {
        census.takeAll(member.census);
        for (int group = 0; group < skipped.length; group++) {
            skipped[group] |= member.skipped[group];
        }
        recordRepetition(member.repeatedWords - member.followedWords);
    }

    /** Markings are leaving a group. */
    void forget(int group) {
        census.forget(group);
        countedAtEnd.clear(group);
        skipped[group] = false;
    }

    /** The count at the end is interrupted. The groups that it has finished stay counted for as long as they stay here, and gain no states. */
    void abandonEnd() {
        for (int group = 0; group < skipped.length; group++) {
            if (!skipped[group] && isComplete(group)) {
                countedAtEnd.set(group);
            } else if (!skipped[group]) {
                census.forget(group);
            }
        }
    }

    /** Whether the count at the end will pass over a group that may have states at rest. */
    boolean hidesStatesAtRest() {
        return !countedAtEnd.isEmpty();
    }

    /** Leaves all that is not yet counted to the end. */
    void giveUp() {
        early = false;
    }

    /** Markings that were visited before have been expanded again, which has made nodes of so many words. */
    void recordRepetition(long words) {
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
    void countExpanded(StateSets sources, Moves moves) {
        graph.countEdgesOfImages(sources, moves);
        census.add(sources, groups, moves);
        for (int source = 0; source < sources.size; source++) {
            skipped[groups[source]] |= !isComplete(groups[source]);
        }
    }

    /** Counts the chosen sources, which are not expanded. */
    void count(StateSets sources, Moves moves) {
        graph.countEdges(sources, moves);
        census.add(sources, groups, moves);
    }

    /** The search has ended. From now on just the groups that are not complete are chosen. */
    void beginEnd() {
        early = false;
        for (int group = 0; group < skipped.length; group++) {
            skipped[group] = isComplete(group);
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
    List<Tally> tallies() {
        List<Tally> tallies = census.tallies();
        checkState(
                Arrays.equals(tallies.stream().mapToLong(Tally::weight).toArray(), store.states()),
                "the states that were counted are not those that were visited");
        return tallies;
    }

    private boolean isComplete(int group) {
        return census.weightOf(group) == visited.ofGroup(group);
    }
}
