package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.semantics.Net;

/** A step or a switch, and what it does to a marking. Immutable. */
sealed interface Label {
    int id();

    /** Turns the key of a marking into that of its successor. */
    void apply(MarkingKeys keys, IntArrayList key);

    /**
     * A set of transitions.
     *
     * @param positions those of the places that it takes from or puts into, ascending
     * @param changes the tokens that each of those gains
     * @param timedPlaces the timed ones among them, which come first
     * @param stops those of the timed places
     */
    record Step(int id, int[] transitions, int[] positions, long[] changes, int[] timedPlaces, long[] stops)
            implements Label {
        static Step of(int id, MarkingKeys keys, int configuration, int[] transitions) {
            Net net = keys.nets().get(configuration);
            int[] positionOfPlace = keys.order().positions(configuration);
            Int2LongAVLTreeMap changes = new Int2LongAVLTreeMap();
            for (int index : transitions) {
                Transition transition = net.transition(index);
                transition.takes().forEach(take -> changes.addTo(positionOfPlace[take.place()], -take.weight()));
                transition.puts().forEach(put -> changes.addTo(positionOfPlace[put.place()], put.weight()));
            }
            int[] timedPlaces = changes.keySet()
                    .intStream()
                    .map(position -> keys.order().places(configuration)[position])
                    .filter(place -> net.stop(place) > 0)
                    .toArray();
            return new Step(
                    id,
                    transitions,
                    changes.keySet().toIntArray(),
                    changes.values().toLongArray(),
                    timedPlaces,
                    Arrays.stream(timedPlaces).mapToLong(net::stop).toArray());
        }

        @Override
        public void apply(MarkingKeys keys, IntArrayList key) {
            for (int index = 0; index < positions.length; index++) {
                keys.add(key, positions[index], changes[index]);
            }
        }
    }

    /**
     * A switch inside the task.
     *
     * @param declared the target's declared marking
     * @param sources for each place of the target, the one that it keeps the tokens of, or -1
     * @param clockSources likewise, the one that it keeps the clock of
     */
    record Reconfiguration(int id, int target, int[] declared, int[] sources, int[] clockSources) implements Label {
        static Reconfiguration of(int id, MarkingKeys keys, Switch change) {
            int[] declared = keys.nets().declared(change.target()).marking();
            int[] sources = new int[declared.length];
            Arrays.fill(sources, -1);
            int[] clockSources = sources.clone();
            for (Switch.KeptPlace place : change.kept()) {
                sources[place.target()] = place.source();
                clockSources[place.target()] = place.keepsClock() ? place.source() : -1;
            }
            return new Reconfiguration(id, change.target(), declared, sources, clockSources);
        }

        @Override
        public void apply(MarkingKeys keys, IntArrayList key) {
            int[] positions = keys.order().positions(key.getInt(0));
            int[] tokens = declared.clone();
            for (int place = 0; place < tokens.length; place++) {
                if (sources[place] >= 0) {
                    tokens[place] = keys.tokens(key, positions[sources[place]]);
                }
            }
            keys.pack(target, tokens, key);
        }
    }
}
