package org.reachline.catalog.protocol;

import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A catalog's id, and the ids of the catalogs that it replaces. Only {@code catalog recover} draws a new id, and a restore needs that command
 * too. So the operator's commands alone order catalogs. Two of which neither replaces the other are <em>rivals</em>: they exchange nothing
 * until a further recovery replaces both.
 *
 * @param id is empty for a cluster's first catalog, and for any that a release up to 0.6.0 wrote
 * @param predecessors from the catalog that was recovered back to the first, and then any others that the recovery met
 * @param hasServed whether a group has been started under this id. Until then it may start from any copy, since the operator has accepted
 *     what that lacks.
 */
public record Lineage(String id, List<String> predecessors, boolean hasServed) {
    public static final Lineage FIRST = new Lineage("", List.of(), false);

    public Lineage {
        predecessors = List.copyOf(predecessors);
    }

    /** Draws the id of a catalog that replaces this one, and some others. */
    public Lineage successor(Collection<String> others) {
        return new Lineage(
                UUID.randomUUID().toString(),
                Stream.concat(ids().stream(), others.stream()).distinct().toList(),
                false);
    }

    /** Returns its own id, and then its predecessors. */
    public List<String> ids() {
        return Stream.concat(Stream.of(id), predecessors.stream()).toList();
    }

    /** Tells whether this is the catalog with an id, or replaces it. */
    public boolean covers(String other) {
        return id.equals(other) || predecessors.contains(other);
    }

    public boolean isRivalOf(Lineage other) {
        return !covers(other.id) && !other.covers(id);
    }

    /** Tells whether a recovery has drawn this id, and its catalog has yet to start. */
    public boolean awaitsFirstStart() {
        return !hasServed && !predecessors.isEmpty();
    }
}
