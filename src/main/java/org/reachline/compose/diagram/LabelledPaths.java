package org.reachline.compose.diagram;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Narrows a relation to the pairs whose paths carry one of some labels, or none of them. */
public final class LabelledPaths {
    private final Relations relations;
    private final Set<Integer> labels;
    private final Map<Relation, Relation> narrowed = new HashMap<>();

    private LabelledPaths(Relations relations, Set<Integer> labels) {
        this.relations = relations;
        this.labels = labels;
    }

    /** The relation must not be the identity. */
    public static Relation of(Relation relation, Collection<Integer> labels, Relations relations) {
        return new LabelledPaths(relations, Set.copyOf(labels)).narrow(relation);
    }

    public static Relation without(Relation relation, Collection<Integer> labels, Relations relations) {
        return labels.isEmpty() ? relation : new LabelledPaths(relations, Set.copyOf(labels)).avoid(relation);
    }

    private Relation avoid(Relation relation) {
        if (relation == Relation.IDENTITY) {
            return relation;
        }
        return narrowed.computeIfAbsent(
                relation,
                _ -> relations.of(value -> {
                    Arc all = Arc.END;
                    for (Arc arc = relation.arcs(value); arc != Arc.END; arc = arc.next) {
                        if (Collections.disjoint(labels, arc.labels)) {
                            all = new Arc(arc.target, avoid(arc.below), arc.labels, all);
                        }
                    }
                    return all;
                }));
    }

    private Relation narrow(Relation relation) {
        return narrowed.computeIfAbsent(
                relation,
                _ -> relations.of(value -> {
                    Arc all = Arc.END;
                    for (Arc arc = relation.arcs(value); arc != Arc.END; arc = arc.next) {
                        if (!Collections.disjoint(labels, arc.labels)) {
                            all = new Arc(arc.target, arc.below, arc.labels, all);
                        } else if (arc.below != Relation.IDENTITY) {
                            all = new Arc(arc.target, narrow(arc.below), arc.labels, all);
                        }
                    }
                    return all;
                }));
    }
}
