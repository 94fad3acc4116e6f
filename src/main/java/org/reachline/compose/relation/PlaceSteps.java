package org.reachline.compose.relation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Arc;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.layout.PlaceLevel;
import org.reachline.compose.layout.PlaceTransition;
import org.reachline.states.encoding.structure.PlaceEffect;

/**
 * The transitions of a plain Petri net as relations over its levels. Equal tails are shared, and so are their results.
 */
final class PlaceSteps {
    private final List<PlaceLevel> levels;
    private final Relations relations;
    private final Map<Integer, Integer> levelOfPlace = new HashMap<>();
    private final Map<Tail, Tail> tails = new HashMap<>();

    /** What a transition does on one level that it touches, and below. Equal tails are the same object. */
    private final class Tail {
        final int level;
        final List<PlaceEffect> effects;
        final @Nullable Tail rest;
        private final int hash;

        /** The same steps as relations that start on this level or above, made when they are first needed. */
        private final Map<Integer, Relation> byStart = new HashMap<>();

        Tail(int level, List<PlaceEffect> effects, @Nullable Tail rest) {
            this.level = level;
            this.effects = effects;
            this.rest = rest;
            hash = Objects.hash(level, effects, rest);
        }

        Relation from(int start) {
            return byStart.computeIfAbsent(
                    start,
                    _ -> relations.of(value -> start == level
                            ? withArc(this, List.of(), value, Arc.END)
                            : Arc.to(value, from(start + 1))));
        }

        Relation below() {
            return rest == null ? Relation.IDENTITY : rest.from(level + 1);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Tail tail
                    && level == tail.level
                    && rest == tail.rest
                    && effects.equals(tail.effects);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    private record Step(Tail tail, List<Integer> labels) {}

    PlaceSteps(List<PlaceLevel> levels, Relations relations) {
        this.levels = levels;
        this.relations = relations;
        for (int level = 0; level < levels.size(); level++) {
            for (int place : levels.get(level).places()) {
                levelOfPlace.put(place, level);
            }
        }
    }

    /** Returns for each level the transitions that touch it and nothing above it. */
    List<List<Relation>> byLevel(List<PlaceTransition> transitions) {
        List<ListMultimap<Integer, Step>> stepsByNeed = Stream.<ListMultimap<Integer, Step>>generate(
                        ArrayListMultimap::create)
                .limit(levels.size())
                .toList();
        for (PlaceTransition transition : transitions) {
            NavigableMap<Integer, List<PlaceEffect>> effects = transition.effects().stream()
                    .collect(Collectors.groupingBy(
                            effect -> requireNonNull(levelOfPlace.get(effect.place())),
                            TreeMap::new,
                            Collectors.toList()));
            if (effects.isEmpty()) {
                effects.put(levels.size() - 1, List.of());
            }
            int top = effects.firstKey();
            Tail rest = null;
            for (Map.Entry<Integer, List<PlaceEffect>> entry :
                    effects.tailMap(top, false).descendingMap().entrySet()) {
                rest = tails.computeIfAbsent(new Tail(entry.getKey(), entry.getValue(), rest), tail -> tail);
            }
            List<PlaceEffect> first = effects.firstEntry().getValue();
            int need = first.stream()
                    .filter(effect -> effect.least() > 0)
                    .mapToInt(PlaceEffect::place)
                    .findFirst()
                    .orElse(PlaceLevel.NO_PLACE);
            stepsByNeed.get(top).put(need, new Step(new Tail(top, first, rest), List.of(transition.index())));
        }
        return Streams.zip(levels.stream(), stepsByNeed.stream(), this::startingAt)
                .toList();
    }

    /** A level may have thousands of values and of steps, so a value is shown only those that need its marked place. */
    private List<Relation> startingAt(PlaceLevel level, ListMultimap<Integer, Step> stepsByNeed) {
        if (stepsByNeed.isEmpty()) {
            return List.of();
        }
        return List.of(relations.of(value -> {
            Arc arcs = Arc.END;
            for (int need : ImmutableSet.of(PlaceLevel.NO_PLACE, level.markedPlace(value))) {
                for (Step step : stepsByNeed.get(need)) {
                    arcs = withArc(step.tail(), step.labels(), value, arcs);
                }
            }
            return arcs;
        }));
    }

    private Arc withArc(Tail tail, List<Integer> labels, int value, Arc others) {
        PlaceLevel level = levels.get(tail.level);
        int target = level.after(value, tail.effects);
        return switch (target) {
            case PlaceLevel.DISABLED -> others;
            case PlaceLevel.OVERFLOW ->
                new Arc(value, failingIfEnabled(tail.rest, tail.level + 1, level), List.of(), others);
            default -> new Arc(target, tail.below(), labels, others);
        };
    }

    /** Too many tokens on one level end the composition only if the levels below let the transition fire. */
    private Relation failingIfEnabled(@Nullable Tail rest, int start, PlaceLevel overflowing) {
        if (rest == null) {
            throw overflowing.overflow();
        }
        return relations.of(value -> {
            if (start < rest.level) {
                return Arc.to(value, failingIfEnabled(rest, start + 1, overflowing));
            }
            return levels.get(start).allows(value, rest.effects)
                    ? Arc.to(value, failingIfEnabled(rest.rest, start + 1, overflowing))
                    : Arc.END;
        });
    }
}
