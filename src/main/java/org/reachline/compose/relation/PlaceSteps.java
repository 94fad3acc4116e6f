package org.reachline.compose.relation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Arc;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.layout.PlaceLevel;
import org.reachline.model.Configuration;
import org.reachline.model.Transition;

/**
 * The transitions of a plain Petri net as relations over its places. Equal tails are shared, and so are their results.
 */
final class PlaceSteps {
    private final List<PlaceLevel> levels;
    private final Relations relations;
    private final Map<Integer, Integer> levelOfPlace = new HashMap<>();
    private final Map<Tail, Relation> tails = new HashMap<>();

    /** Needs at least {@code least} and fewer than {@code below} tokens, and adds {@code change}. */
    private record Effect(long least, long below, long change) {
        static final Effect NONE = new Effect(0, Long.MAX_VALUE, 0);

        Effect and(Effect other) {
            return new Effect(Math.max(least, other.least), Math.min(below, other.below), change + other.change);
        }
    }

    private record Tail(int level, Effect effect, Relation rest) {}

    PlaceSteps(List<PlaceLevel> levels, Relations relations) {
        this.levels = levels;
        this.relations = relations;
        levels.forEach(level -> levelOfPlace.put(level.places().getFirst(), levelOfPlace.size()));
    }

    /** Returns for each level the transitions that touch it and nothing above it. */
    List<List<Relation>> byLevel(Configuration net) {
        List<List<Relation>> steps = Stream.<List<Relation>>generate(ArrayList::new)
                .limit(levels.size())
                .toList();
        for (int index = 0; index < net.transitions().size(); index++) {
            NavigableMap<Integer, Effect> effects = effects(net.transitions().get(index));
            int top = effects.firstKey();
            Relation rest = Relation.IDENTITY;
            for (int level = effects.lastKey(); level > top; level--) {
                Tail tail = new Tail(level, effects.getOrDefault(level, Effect.NONE), rest);
                rest = tails.computeIfAbsent(tail, _ -> relation(tail, List.of()));
            }
            steps.get(top).add(relation(new Tail(top, effects.firstEntry().getValue(), rest), List.of(index)));
        }
        return steps;
    }

    private NavigableMap<Integer, Effect> effects(Transition transition) {
        NavigableMap<Integer, Effect> effects = new TreeMap<>();
        BiConsumer<Integer, Effect> add = (place, effect) ->
                effects.merge(levelOfPlace.getOrDefault(place, levels.size() - 1), effect, Effect::and);
        transition
                .takes()
                .forEach(take -> add.accept(take.place(), new Effect(take.weight(), Long.MAX_VALUE, -take.weight())));
        transition.puts().forEach(put -> add.accept(put.place(), new Effect(0, Long.MAX_VALUE, put.weight())));
        for (Transition.Test test : transition.tests()) {
            if (test.place() != Transition.Test.NO_PLACE) {
                add.accept(
                        test.place(),
                        test.atLeast()
                                ? new Effect(test.threshold(), Long.MAX_VALUE, 0)
                                : new Effect(0, test.threshold(), 0));
            } else if (!test.holds(new int[0])) {
                add.accept(test.place(), new Effect(0, 0, 0));
            }
        }
        if (effects.isEmpty()) {
            effects.put(levels.size() - 1, Effect.NONE);
        }
        return effects;
    }

    private Relation relation(Tail tail, List<Integer> labels) {
        PlaceLevel level = levels.get(tail.level());
        Effect effect = tail.effect();
        return relations.of(value -> {
            int tokens = level.tokens(value);
            return tokens < effect.least() || tokens >= effect.below()
                    ? Arc.END
                    : new Arc(level.valueOf(tokens + effect.change()), tail.rest(), labels, Arc.END);
        });
    }
}
