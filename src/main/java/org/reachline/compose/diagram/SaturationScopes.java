package org.reachline.compose.diagram;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The scopes of one configuration's steps. Each is made when it is first needed, and equal ones are the same object. */
final class SaturationScopes {
    private static final int BYTES_PER_SCOPE = 256;
    private static final int BYTES_PER_PASSAGE = 128;

    final Relations relations;
    final RelationImages images;

    /** It is set while somebody wants the milestones of a closure. */
    @Nullable
    SaturationWatch watch;

    private final Forest forest;
    private final MergedRelations merged;
    private final List<Optional<Relation>> byLevel;
    private final Map<Key, SaturationScope> scopes = new HashMap<>();
    private final Map<Passage, Optional<ClosedImage>> passages = new HashMap<>();
    private final Map<Passage, ClosedSources> backwards = new HashMap<>();

    private record Passage(Relation relation, SaturationScope from, SaturationScope to) {}

    private record Key(int level, List<Relation> members) {}

    /** Takes for each level the relation that starts there, if there is one. */
    SaturationScopes(Forest forest, Relations relations, List<Optional<Relation>> byLevel) {
        this.forest = forest;
        this.relations = relations;
        merged = new MergedRelations(forest.meter, relations);
        this.byLevel = byLevel;
        images = new RelationImages(forest);
    }

    SaturationScope top() {
        return at(0, List.of());
    }

    /** Returns null if the image of every set that is closed under the first scope is that set itself. */
    @Nullable
    ClosedImage image(Relation relation, SaturationScope from, SaturationScope to) {
        if (to == SaturationScope.NONE || (relation == Relation.IDENTITY && from == to)) {
            return null;
        }
        return passages.computeIfAbsent(new Passage(relation, from, to), _ -> {
                    relations.charge(BYTES_PER_PASSAGE);
                    return relation == Relation.IDENTITY && from != SaturationScope.NONE && from.covers(to)
                            ? Optional.empty()
                            : Optional.of(new ClosedImage(forest, this, relation, from, to));
                })
                .orElse(null);
    }

    ClosedSources sources(Relation relation, SaturationScope from, SaturationScope to) {
        return backwards.computeIfAbsent(new Passage(relation, from, to), _ -> {
            relations.charge(BYTES_PER_PASSAGE);
            return new ClosedSources(forest, this, relation, from, to);
        });
    }

    /** Returns a table by values, or a longer copy of it, that has a place for this one. */
    <T extends @Nullable Object> T[] withRoomFor(T[] table, int value) {
        if (value < table.length) {
            return table;
        }
        relations.charge((long) Integer.BYTES * (value + value / 2 + 2 - table.length));
        return Arrays.copyOf(table, value + value / 2 + 2);
    }

    private SaturationScope at(int level, List<Relation> inherited) {
        if (level == byLevel.size()) {
            return SaturationScope.NONE;
        }
        forest.meter.spend(1 + inherited.size());
        Set<Relation> members = new TreeSet<>(Comparator.comparingInt(relation -> relation.operations));
        members.addAll(inherited);
        byLevel.get(level).ifPresent(members::add);
        return scopes.computeIfAbsent(new Key(level, List.copyOf(members)), this::make);
    }

    private SaturationScope make(Key key) {
        List<Relation> members = key.members();
        relations.charge(BYTES_PER_SCOPE + (long) Integer.BYTES * members.size());
        Relation changing = members.isEmpty() ? null : merged.changing(members);
        SaturationScope scope = new SaturationScope(members, changing, inherited -> at(key.level() + 1, inherited));
        if (changing != null) {
            scope.setMoves(
                    new ClosedImage(forest, this, changing, scope, scope),
                    new ClosedSources(forest, this, changing, scope, scope));
        }
        return scope;
    }
}
