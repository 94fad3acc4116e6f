package org.reachline.check.plan;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.SightingLog;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.property.ClaimJudge;
import org.reachline.states.markings.MarkingDiagram;

/**
 * A task's counts and goals, from the kept graph of another with the same {@link TaskDynamics}. What both ask keeps its
 * answer and its path. One thread uses it.
 */
final class GraphQuery {
    private final Task task;
    private final KeptGraph kept;
    private final Renumbering renumbering;
    private final Map<Goal, Witness> keptWitnesses;
    /** Whether the task asks for all the paths that took the kept one's room for exits, and that for findings. */
    private final boolean sameExits;

    private final boolean sameFindings;

    /** By the kept task's index. */
    private final List<ConfigurationQuery> configurations = new ArrayList<>();

    private final Model keptModel;
    private final KeptMarkings[] markings;
    private final Share[] shares;
    private final List<Witness> witnesses = new ArrayList<>();
    private final SightingLog sightings = new SightingLog();

    /** Throws {@link NoVerdictException} if the kept graph does not settle the task. */
    GraphQuery(Task task, CanonicalNumbering own, KeptGraph kept, UnpackedDiagrams unpacked) {
        this.task = task;
        this.kept = kept;
        keptModel = CanonicalTask.decode(kept.task()).model();
        markings = new KeptMarkings[keptModel.configurations().size()];
        renumbering = new Renumbering(kept.numbering(), own);
        keptWitnesses = Maps.uniqueIndex(kept.outcome().witnesses(), Witness::goal);
        shares = new Share[keptModel.configurations().size()];
        compare(unpacked);
        boolean crowded =
                keptWitnesses.values().stream().anyMatch(witness -> witness.path() == Witness.Path.CROWDED_OUT);
        List<Goal> dropped = crowded ? tracedGoalsThatAreDropped() : List.of();
        sameExits = dropped.stream().noneMatch(goal -> goal.kind() == Goal.Kind.EXIT);
        sameFindings = dropped.stream().allMatch(goal -> goal.kind() == Goal.Kind.EXIT);
        for (int index = 0; index < shares.length; index++) {
            answer(index);
        }
        for (int index = 0; index < shares.length; index++) {
            require(carryOver(
                    new Goal(Goal.Kind.TIME_LOCK, index, 0),
                    new Goal(Goal.Kind.TIME_LOCK, renumbering.configuration(index), 0)));
        }
        if (task.seeksStandstill()) {
            answerStandstills();
        }
    }

    List<Share> shares() {
        return List.of(shares);
    }

    /** Time locks depend on the dynamics alone. */
    boolean knowsTimeLocks() {
        return kept.outcome().knowsTimeLocks();
    }

    /** Returns the goals that are met and have their kept paths. */
    List<Witness> witnesses() {
        return witnesses;
    }

    /** Returns a marking for each other goal that is met. */
    List<Sighting> sightings() {
        return sightings.list();
    }

    /** Judges the task's claims. Throws {@link NoVerdictException} if one needs more than the markings. */
    List<Verdict> verdicts(BiFunction<Task, List<Sighting>, List<Witness>> tracer) {
        return task.claims().stream()
                .map(claim -> ClaimJudge.judge(
                                new Task(task.model(), task.entries(), false, List.of(claim)),
                                new MarkingSets(task, List.of(markings), tracer))
                        .getFirst())
                .toList();
    }

    /** Returns the kept goals whose paths take room, and which the task does not have. */
    private List<Goal> tracedGoalsThatAreDropped() {
        Set<Goal> shared = new HashSet<>();
        boolean sameStandstills = task.seeksStandstill() && sameWaysOut();
        for (int index = 0; index < shares.length; index++) {
            shared.addAll(configurations.get(index).sharedGoals().values());
            shared.add(new Goal(Goal.Kind.TIME_LOCK, index, 0));
            if (configurations.get(index).sameDeadlocks()) {
                shared.add(new Goal(Goal.Kind.DEADLOCK, index, 0));
            }
            if (sameStandstills) {
                shared.add(new Goal(Goal.Kind.STANDSTILL, index, 0));
            }
        }
        return keptWitnesses.values().stream()
                .filter(witness -> !witness.moves().isEmpty() && !shared.contains(witness.goal()))
                .map(Witness::goal)
                .toList();
    }

    private boolean sameWaysOut() {
        return configurations.stream().allMatch(ConfigurationQuery::sameWaysOut);
    }

    private void compare(UnpackedDiagrams unpacked) {
        ListMultimap<Integer, MarkingDiagram> diagrams =
                Multimaps.index(kept.diagrams(), MarkingDiagram::configuration);
        List<List<Integer>> switches = task.model().switchesBySource();
        List<List<Integer>> keptSwitches = keptModel.switchesBySource();
        for (int next = 0; next < shares.length; next++) {
            int index = next;
            int own = renumbering.configuration(index);
            markings[own] = new KeptMarkings(diagrams.get(index), renumbering.places(index), unpacked);
            configurations.add(new ConfigurationQuery(
                    Conditions.of(task.model(), own, switches.get(own), Renumbering::sorted),
                    Conditions.of(
                            keptModel, index, keptSwitches.get(index), formula -> renumbering.formula(index, formula)),
                    markings[own],
                    kept.outcome().shares().get(index).switchOnly()
                            || keptWitnesses.containsKey(new Goal(Goal.Kind.DEADLOCK, index, 0))));
        }
    }

    private void answer(int index) {
        ConfigurationQuery query = configurations.get(index);
        int own = renumbering.configuration(index);
        Map<Goal, Goal> shared = query.sharedGoals();
        query.own().goals().forEach((goal, formula) -> {
            Goal same = shared.get(goal);
            if (same == null || !carryOver(same, goal)) {
                query.markings().find(MarkingDiagram.Kind.ALL, formula).ifPresent(sight(goal));
            }
        });
        Goal deadlock = new Goal(Goal.Kind.DEADLOCK, own, 0);
        boolean sameDeadlocks = query.sameDeadlocks();
        if (!sameDeadlocks || !carryOver(new Goal(Goal.Kind.DEADLOCK, index, 0), deadlock)) {
            require(query.markings().knowsRest());
            query.deadlock().ifPresent(sight(deadlock));
        }
        Share before = kept.outcome().shares().get(index);
        shares[own] = query.share(renumbering.share(index, before), sameDeadlocks);
    }

    /** Standstills depend on paths, so the kept ones hold only if no way out has changed. */
    private void answerStandstills() {
        if (sameWaysOut()) {
            for (int index = 0; index < shares.length; index++) {
                require(carryOver(
                        new Goal(Goal.Kind.STANDSTILL, index, 0),
                        new Goal(Goal.Kind.STANDSTILL, renumbering.configuration(index), 0)));
            }
        } else {
            boolean hasAnytime = task.model().hasAnytimeOrUrgent();
            require(configurations.stream().allMatch(query -> query.surelyNoStandstill(hasAnytime)));
        }
    }

    /** Whether a new search would do no better for a kept path. It may have more memory, or fewer traces to share the limit. */
    private static boolean stands(Witness.Path path, boolean sameRivals) {
        return switch (path) {
            case WHOLE, TOO_LONG -> true;
            case CROWDED_OUT -> sameRivals;
            case NOT_FOUND -> false;
        };
    }

    /** Gives a goal the answer of an equal kept one. Returns false if that was met, and its path is to be sought again. */
    private boolean carryOver(Goal keptGoal, Goal goal) {
        Optional<Witness> witness = Optional.ofNullable(keptWitnesses.get(keptGoal));
        boolean sameRivals = goal.kind() == Goal.Kind.EXIT ? sameExits : sameFindings;
        if (witness.filter(met -> !stands(met.path(), sameRivals)).isPresent()) {
            return false;
        }
        witness.ifPresent(met -> witnesses.add(renumbering.witness(keptModel, met, goal)));
        return true;
    }

    private Consumer<int[]> sight(Goal goal) {
        return marking -> sightings.add(new Sighting(goal, marking));
    }

    private static void require(boolean settled) {
        if (!settled) {
            throw unsettled();
        }
    }

    static NoVerdictException unsettled() {
        return new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "the kept graph does not settle the task");
    }
}
