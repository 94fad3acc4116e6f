package org.reachline.compose.diagram;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Unites relations so that all their arcs from one value to another are one arc, on every level. One walk down a set then
 * serves all steps that agree so far, and their images are never built apart. The unions have neither labels nor
 * repeated pairs, so they are for finding states and not for counting edges.
 */
final class MergedRelations {
    private static final Comparator<Relation> BY_NUMBER = Comparator.comparingInt(relation -> relation.operations);

    private final Meter meter;
    private final Relations relations;
    private final Map<List<Relation>, Relation> unions = new HashMap<>();

    MergedRelations(Meter meter, Relations relations) {
        this.meter = meter;
        this.relations = relations;
    }

    /** Returns those pairs of some relations of one level that change that level's value. */
    Relation changing(List<Relation> members) {
        return relations.of(value -> arcs(members, value, false));
    }

    private Relation union(List<Relation> members) {
        if (members.size() == 1) {
            return members.getFirst();
        }
        return unions.computeIfAbsent(members, _ -> {
            relations.charge((long) Integer.BYTES * members.size());
            return relations.of(value -> arcs(members, value, true));
        });
    }

    private Arc arcs(List<Relation> members, int value, boolean withLoops) {
        Map<Integer, Set<Relation>> restsByTarget = new TreeMap<>();
        for (Relation member : members) {
            for (Arc arc = member.arcs(value); arc != Arc.END; arc = arc.next) {
                if (withLoops || arc.target != value) {
                    restsByTarget
                            .computeIfAbsent(arc.target, _ -> new TreeSet<>(BY_NUMBER))
                            .add(arc.below);
                }
            }
        }
        meter.spend(members.size());
        Arc all = Arc.END;
        for (Map.Entry<Integer, Set<Relation>> entry : restsByTarget.entrySet()) {
            Set<Relation> rests = entry.getValue();
            // The identity has no arcs to merge.
            if (rests.remove(Relation.IDENTITY)) {
                all = new Arc(entry.getKey(), Relation.IDENTITY, List.of(), all);
            }
            if (!rests.isEmpty()) {
                all = new Arc(entry.getKey(), union(List.copyOf(rests)), List.of(), all);
            }
        }
        return all;
    }
}
