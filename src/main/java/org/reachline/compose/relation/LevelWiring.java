package org.reachline.compose.relation;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.compose.layout.ComponentLevel;
import org.reachline.model.Configuration;
import org.reachline.model.Transition;
import org.reachline.model.ordering.Precedence;

/** Tells on which level each place and transition of a configuration lies, and how far a step can spread. */
final class LevelWiring {
    private final Configuration configuration;
    private final List<ComponentLevel> levels;
    private final int[] levelOfPlace;
    private final int[] levelOfTransition;
    private final Precedence forcing;

    /**
     * What a spontaneous transition's steps involve beyond its own level. Those that agree in it share one relation.
     *
     * @param partlyTriggered the triggers that it supplies to conjunctions that it does not complete. Starters that agree
     *     in these complete no more of them together, so their relation is no wider than each one's own.
     */
    record Reach(int level, BitSet support, BitSet forcedElsewhere, Set<Trigger> partlyTriggered) {}

    /** One of the names after a transition's {@code on}, by its position. */
    record Trigger(int transition, int position) {}

    LevelWiring(Configuration configuration, List<ComponentLevel> levels) {
        this.configuration = configuration;
        this.levels = levels;
        forcing = Precedence.of(configuration.transitions(), Transition::triggers);
        levelOfPlace = new int[configuration.places().size()];
        levelOfTransition = new int[configuration.transitions().size()];
        for (int level = 0; level < levels.size(); level++) {
            for (int place : levels.get(level).places()) {
                levelOfPlace[place] = level;
            }
            for (int transition : levels.get(level).component().transitions()) {
                levelOfTransition[transition] = level;
            }
        }
    }

    List<ComponentLevel> levels() {
        return levels;
    }

    Transition transition(int index) {
        return configuration.transitions().get(index);
    }

    int levelOfPlace(int place) {
        return levelOfPlace[place];
    }

    int levelOfTransition(int transition) {
        return levelOfTransition[transition];
    }

    List<Integer> spontaneous() {
        return IntStream.range(0, levelOfTransition.length)
                .filter(index -> transition(index).spontaneous())
                .boxed()
                .toList();
    }

    Reach reach(int starter) {
        BitSet cone = cone(List.of(starter));
        BitSet elsewhere = new BitSet();
        cone.stream()
                .filter(index -> levelOfTransition[index] != levelOfTransition[starter])
                .forEach(elsewhere::set);
        return new Reach(levelOfTransition[starter], support(cone), elsewhere, partlyTriggered(cone));
    }

    private Set<Trigger> partlyTriggered(BitSet cone) {
        Set<Trigger> supplied = new HashSet<>();
        cone.stream()
                .flatMap(driver -> Arrays.stream(forcing.followers(driver)))
                .filter(follower -> !cone.get(follower))
                .distinct()
                .forEach(follower -> {
                    List<List<Integer>> triggers = transition(follower).triggers();
                    IntStream.range(0, triggers.size())
                            .filter(position -> triggers.get(position).stream().anyMatch(cone::get))
                            .forEach(position -> supplied.add(new Trigger(follower, position)));
                });
        return supplied;
    }

    /** Returns the transitions that a step could contain if it starts with some of these. */
    BitSet cone(List<Integer> starters) {
        BitSet cone = new BitSet();
        Deque<Integer> open = new ArrayDeque<>(starters);
        while (!open.isEmpty()) {
            int transition = open.remove();
            if (!cone.get(transition) && mayBeTriggered(transition(transition), cone)) {
                cone.set(transition);
                open.addAll(Ints.asList(forcing.followers(transition)));
            }
        }
        return cone;
    }

    private static boolean mayBeTriggered(Transition transition, BitSet cone) {
        return !transition.needsAllTriggers()
                || transition.triggers().stream()
                        .allMatch(drivers -> drivers.stream().anyMatch(cone::get));
    }

    /** Returns the levels that these transitions change or test. */
    BitSet support(BitSet transitions) {
        BitSet support = new BitSet();
        transitions.stream().forEach(transition -> {
            support.set(levelOfTransition[transition]);
            transition(transition).testedPlaces().forEach(place -> support.set(levelOfPlace[place]));
        });
        return support;
    }
}
