package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.symbolic.loop.FreeLoop;
import org.reachline.states.zones.Skipping;
import org.reachline.states.zones.Zone;
import org.reachline.states.zones.ZoneSet;
import org.reachline.states.zones.ZoneStore;
import org.reachline.states.zones.ZoneUnion;

/**
 * The steps of one turn of a {@link FreeLoop}, which lead from a marking back to it. It finds what any number of such turns make of a set.
 *
 * <p>It guesses that, and keeps the guessed zones whose states are all given, or follow by one turn from kept ones. A turn takes time and resets
 * only the loop's own clock, so going back from a guessed state lowers a clock each time, and must end at a given one.
 */
record IdleTurn(FreeLoop loop, List<Step> steps) {
    /** A step from a marking with some shape. */
    record Step(TimingShape shape, int effect) {}

    IdleTurn then(TimingShape shape, int effect) {
        return new IdleTurn(
                loop,
                Stream.concat(steps.stream(), Stream.of(new Step(shape, effect)))
                        .toList());
    }

    /** Takes states that this turn has just led to. Returns states that are among those or follow by more turns, or the empty set. */
    int repeat(int set, SetGraph graph) {
        ZoneKind kind = (ZoneKind) graph.sets().kind;
        ZoneStore store = kind.store;
        IndexedNet net = graph.codec().nets().get(steps.getFirst().shape().configuration);
        boolean isIdle = loop.beginsAmong(steps.getFirst().shape().clocks)
                && steps.stream().allMatch(step -> graph.effect(step.effect()).resetsOnly(loop.places()));
        int kept = isIdle ? guess(set, kind, net, graph.effects) : EMPTY;
        for (int guessed = EMPTY; kept != guessed && kept != EMPTY; ) {
            guessed = kept;
            int image = imageOf(guessed, kind);
            kept = image == EMPTY || store.labelOf(image) != store.labelOf(set)
                    ? EMPTY
                    : store.coveredZones(guessed, store.union(image, set));
        }
        return kept;
    }

    private int imageOf(int set, ZoneKind kind) {
        int image = set;
        for (int index = 0; index < steps.size() && image != EMPTY; index++) {
            image = kind.image(image, steps.get(index).shape(), steps.get(index).effect());
        }
        return image;
    }

    private int guess(int set, ZoneKind kind, IndexedNet net, Effects effects) {
        ZoneSet states = kind.store.get(set);
        long[][] borders = bordersOf(kind.layouts.get(states.label), net, effects);
        ZoneUnion guessed = kind.form.newUnion().clear(states.rows);
        Skipping skipping = new Skipping(kind.form, later -> guessed.add(later, ZoneUnion.Merging.COVER));
        Zone zone = new Zone();
        for (long[] stored : states.zones()) {
            skipping.skip(zone.load(stored, states.rows), borders);
        }
        kind.store.addWork(guessed.comparisons() + (long) states.count * states.rows);
        return kind.store.make(states.label, null, guessed);
    }

    /** Returns the values that each level cannot reach by this turn from below, since a guard closes, a step falls due, or it stops. */
    private long[][] bordersOf(ClockLayout layout, IndexedNet net, Effects effects) {
        int[] places = steps.getFirst().shape().clocks;
        long[][] borders = new long[layout.levelStops.length][];
        for (int level = 1; level < borders.length; level++) {
            LongSortedSet all = new LongAVLTreeSet();
            for (int clock = 0; clock < places.length; clock++) {
                if (layout.levels[clock] == level) {
                    addBorders(places[clock], net, effects, all);
                }
            }
            all.add(layout.levelStops[level]);
            borders[level] = all.subSet(1, layout.levelStops[level] + 1).toLongArray();
        }
        return borders;
    }

    private void addBorders(int place, IndexedNet net, Effects effects, LongSortedSet borders) {
        for (Step step : steps) {
            for (Effect.Window window : effects.get(step.effect()).guard()) {
                if (window.place() == place) {
                    borders.add(window.interval().high() + 1);
                }
            }
            for (int starter : step.shape().starters) {
                for (Take take : net.timedTakes(starter)) {
                    if (take.place() == place && !net.anytime(starter)) {
                        borders.add(1 + (net.lingers(starter) && take.hasDeadline() ? take.latest() : take.earliest()));
                    }
                }
            }
        }
    }
}
