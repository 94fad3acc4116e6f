package org.reachline.compose.diagram;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Closes sets under some relations by saturation: each node is closed under the relations of its {@link SaturationScope} as
 * soon as it is made, so the sets on the way stay close to the final one in size.
 */
public final class Saturation {
    private final Forest forest;
    private final List<Optional<Relation>> byLevel;
    private final SaturationScopes scopes;
    private final int blocking;
    private final Relations relations;
    private final RelationImages images;
    private final Map<Relation, Relation> tests = new HashMap<>();

    /** Takes for each level the relation that starts there, if there is one. */
    public Saturation(Forest forest, Relations relations, List<Optional<Relation>> byLevel) {
        this.forest = forest;
        this.relations = relations;
        this.byLevel = byLevel;
        scopes = new SaturationScopes(forest, relations, byLevel);
        images = new RelationImages(forest);
        blocking = forest.cache.newOperations(1);
    }

    /** Returns all that can be reached from a set. */
    public int close(int set) {
        return closeImage(set, Relation.IDENTITY);
    }

    /** Does the same, and shows some of that on the way. The milestones must not tidy the forest. */
    public int close(int set, TimeSaturation.Milestones milestones) {
        scopes.watch = new SaturationWatch(forest, milestones);
        try {
            return close(set);
        } finally {
            scopes.watch = null;
        }
    }

    /** Returns all that can be reached from the image of a set. */
    public int closeImage(int set, Relation relation) {
        ClosedImage image = scopes.image(relation, SaturationScope.NONE, scopes.top());
        return image == null || set == Forest.EMPTY ? set : image.of(set);
    }

    /** Returns the vectors of a set from which a path within it leads to some of them. If steps can leave the set, it may miss some. */
    public int closeBackwards(int within, int targets) {
        return scopes.sources(Relation.IDENTITY, scopes.top(), SaturationScope.NONE)
                .of(within, targets);
    }

    /** Returns the vectors of a set that none of the relations pairs with anything. */
    public int blocked(int set) {
        return blocked(set, 0);
    }

    SaturationScopes scopes() {
        return scopes;
    }

    private int blocked(int set, int level) {
        if (set <= Forest.UNIT) {
            return set;
        }
        int known = forest.cache.get(blocking, set);
        if (known != ResultCache.MISSING) {
            return known;
        }
        Nodes nodes = forest.nodes;
        forest.meter.spend(nodes.width(set));
        Relation relation = byLevel.get(level).orElse(null);
        NodeBuilder result = forest.open();
        for (int edge = 0, width = nodes.width(set); edge < width; edge++) {
            int rest = blocked(nodes.child(set, edge), level + 1);
            Arc arcs = relation == null ? Arc.END : relation.arcs(nodes.value(set, edge));
            for (Arc arc = arcs; arc != Arc.END && rest != Forest.EMPTY; arc = arc.next) {
                Relation test = tests.computeIfAbsent(arc.below, below -> relations.test(below, (_, value) -> value));
                rest = forest.difference(rest, images.image(rest, test));
            }
            result.add(nodes.value(set, edge), rest);
        }
        return forest.cache.put(blocking, set, forest.finish(result));
    }
}
