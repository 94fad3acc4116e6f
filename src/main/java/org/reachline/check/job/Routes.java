package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.task.Witness;

/**
 * The entries that are confirmed: those that a chain of exit witnesses leads to from the initial state. Witnesses that
 * only vouch for each other confirm nothing. Not thread-safe.
 */
final class Routes {
    private final Model model;
    private final Map<Integer, List<Witness>> exitsByEntry = new HashMap<>();

    /** The last link of the shortest known route to each confirmed entry but the initial one. */
    private final Map<Integer, Witness> lastLinks = new HashMap<>();

    private final Map<Integer, Integer> lengths = new LinkedHashMap<>();

    Routes(Model model) {
        this.model = model;
        lengths.put(model.initial(), 0);
    }

    Set<Integer> confirmed() {
        return Collections.unmodifiableSet(lengths.keySet());
    }

    void add(Witness exit) {
        exitsByEntry.computeIfAbsent(exit.entry(), _ -> new ArrayList<>()).add(exit);
        Deque<Witness> pending = new ArrayDeque<>(List.of(exit));
        while (!pending.isEmpty()) {
            Witness link = pending.remove();
            int target = model.switches().get(link.goal().index()).target();
            Integer lead = lengths.get(link.entry());
            if (lead != null && lead + link.moves().size() + 1 < lengths.getOrDefault(target, Integer.MAX_VALUE)) {
                lengths.put(target, lead + link.moves().size() + 1);
                lastLinks.put(target, link);
                pending.addAll(exitsByEntry.getOrDefault(target, List.of()));
            }
        }
    }

    /** Extends a witness whose entry is confirmed back to the initial state. */
    Witness fromStart(Witness witness) {
        Deque<Move> moves = new ArrayDeque<>(witness.moves());
        for (int entry = witness.entry(); entry != model.initial(); ) {
            Witness link = requireNonNull(lastLinks.get(entry));
            moves.addFirst(new Move.Reconfigure(0, link.goal().index()));
            link.moves().reversed().forEach(moves::addFirst);
            entry = link.entry();
        }
        return new Witness(witness.goal(), model.initial(), List.copyOf(moves));
    }
}
