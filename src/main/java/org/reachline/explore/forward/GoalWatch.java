package org.reachline.explore.forward;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.SightingLog;
import org.reachline.model.task.Goal;
import org.reachline.states.symbolic.MarkingGoals;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StandstillFinder;
import org.reachline.states.symbolic.StateSets;

/** Notes the first marking that meets each goal, among the sets of one {@link StateSets}. One thread uses it at a time. */
final class GoalWatch {
    private final SetGraph graph;
    private final StateSets states;
    private final MarkingGoals markingGoals;
    private final StandstillFinder standstills;
    private final boolean[] deadlocked;
    private final boolean[] standing;
    private final SightingLog sightings = new SightingLog();
    private final ObjIntConsumer<Goal> sight = this::sight;

    GoalWatch(SetGraph graph, StateSets states) {
        this.graph = graph;
        this.states = states;
        markingGoals = new MarkingGoals(graph.codec(), _ -> true);
        standstills = new StandstillFinder(graph).rationed();
        deadlocked = new boolean[graph.codec().nets().size()];
        standing = new boolean[deadlocked.length];
    }

    /** Looks for the goals that some sources meet whatever their clocks. */
    void seeMarkings(IntArrayList sources) {
        markingGoals.find(states, sources, sight);
    }

    /** The sources' moves have been found. */
    void seekDeadlocks() {
        for (int source = 0; source < states.size; source++) {
            if (!deadlocked[states.configuration(source)] && graph.anyDeadlock(states, source, states.sets[source])) {
                seeDeadlock(source);
            }
        }
    }

    /** A source has a state that no edge leaves. */
    void seeDeadlock(int source) {
        int configuration = graph.codec().configurationOf(states.markings, source * states.words);
        deadlocked[configuration] = true;
        sight(new Goal(Goal.Kind.DEADLOCK, configuration, 0), source);
    }

    /** Looks for both kinds of goals in all the sources, whose moves have been found. */
    void seeAll() {
        seeMarkings(IntArrayList.wrap(IntStream.range(0, states.size).toArray()));
        seekDeadlocks();
    }

    /** Is false only if {@link #seekStandstill} would find none among a source's states, whatever others its marking has. */
    boolean mayHaveStandstill(int source) {
        return graph.codec().nets().task().seeksStandstill() && standstills.mayFind(states, source);
    }

    /** The source's moves have been found. */
    void seekStandstill(int source) {
        int configuration = states.configuration(source);
        if (!graph.codec().nets().task().seeksStandstill()
                || standing[configuration]
                || standstills.find(states, source).isEmpty()) {
            return;
        }
        standing[configuration] = true;
        sight(new Goal(Goal.Kind.STANDSTILL, configuration, 0), source);
    }

    void takeAll(GoalWatch other) {
        other.takeSightings().forEach(sightings::add);
    }

    List<Sighting> takeSightings() {
        return sightings.take();
    }

    private void sight(Goal goal, int source) {
        sightings.add(goal, () -> graph.codec().unpackTokens(states.markings, source * states.words));
    }
}
