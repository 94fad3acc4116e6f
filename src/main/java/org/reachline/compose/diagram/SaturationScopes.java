package org.reachline.compose.diagram;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The scopes of one configuration's steps. Each is made when it is first needed, and equal ones are the same object. */
final class SaturationScopes {
    private static final int BYTES_PER_SCOPE = 256;

    private final Forest forest;
    private final Relations relations;
    private final MergedRelations merged;
    private final List<Optional<Relation>> byLevel;
    private final Map<Key, SaturationScope> scopes = new HashMap<>();

    private record Key(int level, List<Relation> members) {}

    /** Takes for each level the relation that starts there, if there is one. */
    SaturationScopes(Forest forest, Relations relations, List<Optional<Relation>> byLevel) {
        this.forest = forest;
        this.relations = relations;
        merged = new MergedRelations(forest.meter, relations);
        this.byLevel = byLevel;
    }

    SaturationScope top() {
        return at(0, List.of());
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
        return new SaturationScope(
                forest.cache.newOperations(1),
                members,
                members.isEmpty() ? null : merged.changing(members),
                inherited -> at(key.level() + 1, inherited));
    }
}
