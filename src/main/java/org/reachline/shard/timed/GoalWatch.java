package org.reachline.shard.timed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.reachline.shard.Sighting;
import org.reachline.symbolic.MarkingGoals;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StandstillFinder;
import org.reachline.symbolic.StateSets;
import org.reachline.task.Goal;

/** Notes the first marking that meets each goal, among the sets of one {@link StateSets}. One thread uses it at a time. */
final class GoalWatch {
    private final SetGraph graph;
    private final StateSets states;
    private final MarkingGoals markingGoals;
    private final StandstillFinder standstills;
    private final boolean[] deadlocked;
    private final boolean[] standing;
    private final List<Sighting> sightings = new ArrayList<>();
    private final Consumer<Goal> sight = this::sight;
    private int present;

    GoalWatch(SetGraph graph, StateSets states) {
        this.graph = graph;
        this.states = states;
        markingGoals = new MarkingGoals(graph.codec(), _ -> true);
        standstills = new StandstillFinder(graph);
        deadlocked = new boolean[graph.codec().nets().size()];
        standing = new boolean[deadlocked.length];
    }

    /** Looks for the goals that a source meets whatever its clocks. */
    void seeMarking(int source) {
        present = source;
        markingGoals.find(states.markings, source * states.words, sight);
    }

    /** The sources' moves have been found. */
    void seekDeadlocks() {
        for (present = 0; present < states.size; present++) {
            int configuration = states.configuration(present);
            if (!deadlocked[configuration] && graph.anyDeadlock(states, present, states.sets[present])) {
                deadlocked[configuration] = true;
                sight(new Goal(Goal.Kind.DEADLOCK, configuration, 0));
            }
        }
    }

    /** Returns whether it has sighted one in a source, whose moves have been found. */
    boolean seekStandstill(int source) {
        int configuration = states.configuration(source);
        if (!graph.codec().nets().task().seeksStandstill()
                || standing[configuration]
                || standstills.find(states, source).isEmpty()) {
            return false;
        }
        present = source;
        standing[configuration] = true;
        sight(new Goal(Goal.Kind.STANDSTILL, configuration, 0));
        return true;
    }

    List<Sighting> takeSightings() {
        List<Sighting> taken = List.copyOf(sightings);
        sightings.clear();
        return taken;
    }

    private void sight(Goal goal) {
        sightings.add(new Sighting(goal, graph.codec().unpackTokens(states.markings, present * states.words)));
    }
}
