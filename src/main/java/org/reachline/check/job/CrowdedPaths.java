package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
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
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.reachline.task.Goal;
import org.reachline.task.Witness;

/**
 * Asks again for the paths that a result needs, and that gave way to others before it was known which it needs: to exits that
 * lead to no finding, or to findings that are never reached. A question without an answer costs only its paths. Not thread-safe.
 */
final class CrowdedPaths {
    private final Agenda agenda;
    /** By each of their configurations. */
    private final Map<Integer, PartAnswer> answers = new HashMap<>();

    private final List<Witness> findings = new ArrayList<>();

    /** The answers cover the model's graph. */
    CrowdedPaths(Agenda agenda, List<PartAnswer> cover) {
        this.agenda = agenda;
        cover.forEach(answer -> answer.part().configurations().forEach(index -> answers.put(index, answer)));
    }

    /** Takes the findings that the result reports. The paths to exits go to the agenda. */
    List<FollowUps.Question> questions(List<Witness> reported) {
        List<Integer> entries = reported.stream().map(Witness::entry).toList();
        Routes routes = agenda.routesTo(entries);
        List<Goal> exits = exitsOnTheWayTo(entries, routes);
        return Streams.concat(
                        ask(agenda.traces().withRoomAmong(reported), (part, _) -> part, findings::add),
                        ask(exits, (part, wanted) -> agenda.cutForExits(part.entries(), wanted), agenda::addExit),
                        askFromTracedEntries(exits, routes.traced()))
                .toList();
    }

    /** A path starts at the nearest entry, which is of no use if the only route there takes that very exit. */
    private Stream<FollowUps.Question> askFromTracedEntries(List<Goal> exits, Set<Integer> traced) {
        List<Goal> withOtherEntries = exits.stream()
                .filter(exit -> {
                    Set<Integer> entries = answerOf(exit).part().entries();
                    return !traced.containsAll(entries) && !Collections.disjoint(entries, traced);
                })
                .toList();
        return ask(
                withOtherEntries,
                (part, wanted) -> agenda.cutForExits(Set.copyOf(Sets.intersection(part.entries(), traced)), wanted),
                agenda::addExit);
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

    /** Makes one question for each part that has some of the goals. */
    private Stream<FollowUps.Question> ask(
            List<Goal> goals, BiFunction<ModelPart, Set<Goal>, ModelPart> cut, Consumer<Witness> traced) {
        Map<Integer, Set<Goal>> byGroup = new TreeMap<>();
        goals.forEach(goal -> byGroup.computeIfAbsent(agenda.groups().of(goal.configuration()), _ -> new HashSet<>())
                .add(goal));
        TraceBudget room = agenda.traces().another();
        return byGroup.values().stream()
                .map(wanted -> new FollowUps.Question(
                        () -> cut.apply(answerOf(wanted.iterator().next()).part(), wanted),
                        answer -> answer.witnesses().stream()
                                .filter(witness -> wanted.contains(witness.goal()))
                                .map(room::admit)
                                .filter(witness -> !witness.traceLeftOut())
                                .forEach(traced),
                        _ -> {}));
    }

    private PartAnswer answerOf(Goal goal) {
        return requireNonNull(answers.get(goal.configuration()));
    }
}
