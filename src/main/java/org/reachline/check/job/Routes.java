package org.reachline.check.job;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.reachline.model.Model;
import org.reachline.model.task.Witness;

/**
 * The entries that are confirmed: those that a chain of exit witnesses leads to from the initial state. Witnesses that
 * only vouch for each other confirm nothing. Not thread-safe.
 */
final class Routes {
    private final Model model;
    private final ListMultimap<Integer, Witness> exitsByEntry = ArrayListMultimap.create();
    private final Set<Integer> confirmed = new LinkedHashSet<>();

    /** A route to the target of its last exit. */
    private record Route(long length, Witness lastExit) {}

    Routes(Model model) {
        this.model = model;
        confirmed.add(model.initial());
    }

    Set<Integer> confirmed() {
        return Collections.unmodifiableSet(confirmed);
    }

    /** Takes in an exit witness, and returns the entries that only now are confirmed. */
    List<Integer> add(Witness exit) {
        exitsByEntry.put(exit.entry(), exit);
        List<Integer> reached = new ArrayList<>();
        if (confirmed.contains(exit.entry()) && confirmed.add(target(exit))) {
            reached.add(target(exit));
        }
        for (int next = 0; next < reached.size(); next++) {
            for (Witness further : exitsByEntry.get(reached.get(next))) {
                if (confirmed.add(target(further))) {
                    reached.add(target(further));
                }
            }
        }
        return reached;
    }

    /** Returns the last exit of the shortest route to each confirmed entry but the initial one, nearest first. */
    Map<Integer, Witness> lastExits() {
        Map<Integer, Witness> lastExits = new LinkedHashMap<>();
        Queue<Route> pending = new PriorityQueue<>(Comparator.comparingLong(Route::length)
                .thenComparingInt(route -> route.lastExit().goal().index()));
        extend(model.initial(), 0, pending);
        while (!pending.isEmpty()) {
            Route route = pending.remove();
            int target = target(route.lastExit());
            if (target != model.initial() && lastExits.putIfAbsent(target, route.lastExit()) == null) {
                extend(target, route.length(), pending);
            }
        }
        return lastExits;
    }

    /** Returns the exits that were crowded out, by their targets. Their lengths are unknown, so any may be the shortest. */
    ListMultimap<Integer, Witness> crowdedExits() {
        return Multimaps.index(
                Iterables.filter(exitsByEntry.values(), exit -> exit.path() == Witness.Path.CROWDED_OUT), this::target);
    }

    /** Returns the entries whose shortest routes have all their moves. */
    Set<Integer> traced() {
        Set<Integer> traced = new HashSet<>(Set.of(model.initial()));
        lastExits().forEach((entry, exit) -> {
            if (!exit.traceLeftOut() && traced.contains(exit.entry())) {
                traced.add(entry);
            }
        });
        return traced;
    }

    private void extend(int entry, long length, Queue<Route> pending) {
        for (Witness exit : exitsByEntry.get(entry)) {
            pending.add(new Route(
                    length
                            + 1
                            + (exit.traceLeftOut()
                                    ? Witness.MAX_MOVES
                                    : exit.moves().size()),
                    exit));
        }
    }

    private int target(Witness exit) {
        return model.switches().get(exit.goal().index()).target();
    }
}
