package org.reachline.compose.diagram;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntBinaryOperator;

/**
 * Decides whether every pair that one relation has for the vectors of a set is a pair of another relation too. It is one walk down the
 * set, with the position in the first relation and all positions in the second that have matched so far. It makes no nodes.
 */
public final class Inclusion implements AutoCloseable {
    private static final int BYTES_PER_POSITION = 256;
    private static final int WORK_PER_POSITION = 8;

    private final Forest forest;
    private final IntBinaryOperator toFirst;
    private final IntBinaryOperator fromFirst;
    private final Map<Key, Position> positions = new HashMap<>();

    private record Key(int level, Relation first, Set<Relation> matching) {}

    /**
     * The sets and the second relations have the same values, and the first relations their own. Both translations take a level and a
     * value.
     */
    public Inclusion(Forest forest, IntBinaryOperator toFirst, IntBinaryOperator fromFirst) {
        this.forest = forest;
        this.toFirst = toFirst;
        this.fromFirst = fromFirst;
    }

    public boolean holds(int set, Relation first, Relation second) {
        return set == Forest.EMPTY || at(new Key(0, first, Set.of(second))).holds(set);
    }

    @Override
    public void close() {
        forest.meter.free((long) BYTES_PER_POSITION * positions.size());
        positions.clear();
    }

    private Position at(Key key) {
        forest.meter.spend(WORK_PER_POSITION);
        return positions.computeIfAbsent(key, _ -> {
            forest.meter.allocate(BYTES_PER_POSITION);
            return new Position(key);
        });
    }

    private static Arc arcs(Relation relation, int value) {
        return relation == Relation.IDENTITY ? Arc.to(value, relation) : relation.arcs(value);
    }

    private final class Position {
        private final Key key;
        private final int operation = forest.cache.newOperations(1);

        /** For each value, where each of the first relation's arcs leads. */
        private final Int2ObjectOpenHashMap<List<Position>> below = new Int2ObjectOpenHashMap<>();

        private final boolean leavesRestAlone;

        Position(Key key) {
            this.key = key;
            leavesRestAlone = key.first() == Relation.IDENTITY && key.matching().contains(Relation.IDENTITY);
        }

        boolean holds(int set) {
            if (leavesRestAlone || set == Forest.UNIT) {
                return leavesRestAlone;
            }
            if (forest.cache.get(operation, set) != ResultCache.MISSING) {
                return true;
            }
            Nodes nodes = forest.nodes;
            forest.meter.spend(nodes.width(set));
            for (int edge = 0; edge < nodes.width(set); edge++) {
                for (Position next : below.computeIfAbsent(nodes.value(set, edge), this::follow)) {
                    if (!next.holds(nodes.child(set, edge))) {
                        return false;
                    }
                }
            }
            forest.cache.put(operation, set, Forest.UNIT);
            return true;
        }

        private List<Position> follow(int value) {
            List<Position> next = new ArrayList<>();
            for (Arc arc = arcs(key.first(), toFirst.applyAsInt(key.level(), value)); arc != Arc.END; arc = arc.next) {
                int target = fromFirst.applyAsInt(key.level(), arc.target);
                Set<Relation> matching = new HashSet<>();
                for (Relation second : key.matching()) {
                    for (Arc own = arcs(second, value); own != Arc.END; own = own.next) {
                        if (own.target == target) {
                            matching.add(own.below);
                        }
                    }
                }
                next.add(at(new Key(key.level() + 1, arc.below, matching)));
            }
            return next;
        }
    }
}
