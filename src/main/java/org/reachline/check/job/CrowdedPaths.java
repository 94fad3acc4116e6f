package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;

/**
 * Asks again for the paths that a result needs, and that gave way to others before it was known which it needs: to exits that
 * lead to no finding, to planned ends, or to findings that are never reached. A question without an answer costs only its paths.
 * Not thread-safe.
 */
final class CrowdedPaths {
    private final TaskPlan agenda;
    /** By each of their configurations. */
    private final Map<Integer, PartAnswer> answers = new HashMap<>();

    private final List<Witness> findings = new ArrayList<>();

    /** For each exit, the sets of entries from which it has been sought. */
    private final SetMultimap<Goal, Set<Integer>> sought = HashMultimap.create();

    private boolean hasNewExits;

    /** The answers cover the model's graph. */
    CrowdedPaths(TaskPlan agenda, List<PartAnswer> cover) {
        this.agenda = agenda;
        cover.forEach(answer -> answer.part().configurations().forEach(index -> answers.put(index, answer)));
    }

    /** Takes the findings and planned ends that the result reports. The paths to exits go to the agenda. */
    List<FollowUps.Question> questions(List<Witness> reported) {
        List<Witness> faults = among(reported, false);
        List<Witness> ends = among(reported, true);
        return Streams.concat(
                        askAgain(agenda.traces().withRoomAmong(faults, ends)),
                        askAlone(crowdedInTheirTasks(faults), UnaryOperator.identity(), findings::add),
                        askForRoutes(reported))
                .toList();
    }

    /** An exit's path may have completed the route to an entry, from which further exits can now be sought. */
    List<FollowUps.Question> furtherQuestions(List<Witness> reported) {
        return hasNewExits ? askForRoutes(reported).toList() : List.of();
    }

    /** Takes the entries at which the traces of claims begin. No question comes twice, so it can be asked until it has none. */
    List<FollowUps.Question> questionsForRoutesTo(List<Integer> entries) {
        if (entries.isEmpty()) {
            return List.of();
        }
        Routes routes = agenda.routesTo(entries);
        return askForExits(exitsOnTheWayTo(entries, routes), routes.traced()).toList();
    }

    private Stream<FollowUps.Question> askForRoutes(List<Witness> reported) {
        hasNewExits = false;
        Routes routes = agenda.routesTo(reported.stream().map(Witness::entry).toList());
        List<Goal> exitsToFaults = exitsOnTheWayTo(Lists.transform(among(reported, false), Witness::entry), routes);
        List<Goal> exitsToEnds = exitsOnTheWayTo(Lists.transform(among(reported, true), Witness::entry), routes);
        exitsToEnds.removeAll(new HashSet<>(exitsToFaults));
        return Stream.concat(askForExits(exitsToFaults, routes.traced()), askForExits(exitsToEnds, routes.traced()));
    }

    private List<Witness> among(List<Witness> reported, boolean plannedEnds) {
        return reported.stream()
                .filter(witness -> agenda.isPlannedEnd(witness.goal()) == plannedEnds)
                .toList();
    }

    /** Returns the findings that had no room in a task in which a path to what is no finding had some. */
    private List<Goal> crowdedInTheirTasks(List<Witness> faults) {
        Set<Goal> needed = faults.stream().map(Witness::goal).collect(Collectors.toSet());
        TraceBudget traces = agenda.traces();
        List<Goal> crowded = faults.stream()
                .filter(fault -> fault.path() == Witness.Path.CROWDED_OUT && !traces.gaveWay(fault.goal()))
                .map(Witness::goal)
                .toList();
        return byGroup(crowded)
                .filter(goals -> answerOf(goals).witnesses().stream()
                        .filter(rival -> rival.goal().kind() != Goal.Kind.EXIT && !needed.contains(rival.goal()))
                        .anyMatch(rival -> !rival.moves().isEmpty() || traces.gaveWay(rival.goal())))
                .flatMap(Set::stream)
                .toList();
    }

    /** A path starts at the nearest entry, which is of no use if the only route there takes that very exit. */
    private Stream<FollowUps.Question> askForExits(List<Goal> exits, Set<Integer> traced) {
        List<Goal> withOtherEntries = exits.stream()
                .filter(exit -> {
                    Set<Integer> entries = answerOf(exit).part().entries();
                    return !traced.containsAll(entries) && !Collections.disjoint(entries, traced);
                })
                .toList();
        return Stream.concat(
                askOnce(exits, UnaryOperator.identity()),
                askOnce(withOtherEntries, entries -> Set.copyOf(Sets.intersection(entries, traced))));
    }

    private Stream<FollowUps.Question> askOnce(List<Goal> exits, UnaryOperator<Set<Integer>> starts) {
        List<Goal> unsought = new ArrayList<>(exits);
        unsought.removeIf(
                exit -> !sought.put(exit, starts.apply(answerOf(exit).part().entries())));
        return askAlone(unsought, starts, exit -> {
            hasNewExits = true;
            agenda.addExit(exit);
        });
    }

    /** Returns the findings whose paths have come. */
    List<Witness> findings() {
        return findings;
    }

    /** Returns the exits that were crowded out and may lie on the shortest routes to some entries. */
    private List<Goal> exitsOnTheWayTo(List<Integer> entries, Routes routes) {
        Map<Integer, Witness> lastExits = routes.lastExits();
        ListMultimap<Integer, Witness> crowdedExits = routes.crowdedExits();
        List<Goal> crowded = new ArrayList<>();
        Queue<Integer> pending = new ArrayDeque<>(entries);
        Set<Integer> seen = new HashSet<>();
        while (!pending.isEmpty()) {
            int entry = pending.remove();
            Witness exit = seen.add(entry) ? lastExits.get(entry) : null;
            if (exit != null && exit.traceLeftOut()) {
                for (Witness rival : crowdedExits.get(entry)) {
                    // An exit of a group that is never entered has no answer here.
                    if (answers.containsKey(rival.goal().configuration())) {
                        crowded.add(rival.goal());
                        // Without its path it may not know its entry.
                        pending.addAll(answerOf(rival.goal()).part().entries());
                    }
                }
            } else if (exit != null) {
                pending.add(exit.entry());
            }
        }
        return crowded;
    }

    /** Asks for the same tasks as before, whose answers have the paths to some findings. */
    private Stream<FollowUps.Question> askAgain(List<Goal> goals) {
        TraceBudget room = agenda.traces().another();
        return byGroup(goals)
                .map(wanted -> new FollowUps.Question(
                        () -> answerOf(wanted).part(),
                        answer -> take(
                                answer.witnesses().stream().filter(witness -> wanted.contains(witness.goal())),
                                room,
                                findings::add),
                        _ -> {}));
    }

    /** Asks for tasks that seek only some goals, from those of their entries that {@code starts} picks. */
    private Stream<FollowUps.Question> askAlone(
            List<Goal> goals, UnaryOperator<Set<Integer>> starts, Consumer<Witness> traced) {
        TraceBudget room = agenda.traces().another();
        return byGroup(goals).map(ofGroup -> {
            WantedPaths wanted = agenda.cutter().pathsTo(ofGroup);
            return new FollowUps.Question(
                    () -> agenda.cutter()
                            .cutFor(starts.apply(answerOf(ofGroup).part().entries()), wanted),
                    answer -> take(wanted.in(answer), room, traced),
                    _ -> {});
        });
    }

    private static void take(Stream<Witness> paths, TraceBudget room, Consumer<Witness> traced) {
        paths.map(room::admit).filter(witness -> !witness.traceLeftOut()).forEach(traced);
    }

    private Stream<Set<Goal>> byGroup(List<Goal> goals) {
        Map<Integer, Set<Goal>> byGroup = new TreeMap<>();
        goals.forEach(goal -> byGroup.computeIfAbsent(agenda.groups().of(goal.configuration()), _ -> new HashSet<>())
                .add(goal));
        return byGroup.values().stream();
    }

    private PartAnswer answerOf(Set<Goal> ofGroup) {
        return answerOf(ofGroup.iterator().next());
    }

    private PartAnswer answerOf(Goal goal) {
        return requireNonNull(answers.get(goal.configuration()));
    }
}
