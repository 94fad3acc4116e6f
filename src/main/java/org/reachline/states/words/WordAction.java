package org.reachline.states.words;

import static com.google.common.base.Preconditions.checkState;
import static org.reachline.states.words.WordTiming.NEVER;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.reachline.states.clocks.Sets;
import org.reachline.states.symbolic.Effect;
import org.reachline.states.symbolic.TargetClocks;
import org.reachline.states.symbolic.TimingShape;

/** What a step or a switch asks of keys, and does to them. It names no places, so many moves share one. One thread uses it at a time. */
final class WordAction {
    /**
     * A clock this short, such as that of a scan cycle, only moves the others on within their words. Going through all its ticks first
     * fills the words before they go further, which saves a controller two thirds of its visits.
     */
    static final int LONGEST_TICK = 4;

    private static final ClockBounds ALWAYS = new ClockBounds(0, 0, 0, 0, NEVER);

    final ClockBounds[] guard;

    /** That of the guard, or one that is always open. */
    final ClockBounds firstWindow;

    /** Whether {@link QuickImages} suits it. */
    final boolean quick;

    final ClockFields target;
    final boolean switches;

    /** What it adds to the depth of a search: 1 if it starts or ends a clock that is longer than a tick, and else 0. */
    final int depth;

    /** For each part of the target, its clocks that go on from the source. */
    final long[] kept;

    /** Whether it ends a clock that can run. */
    final boolean forgets;

    /** Whether both keys have one part. The kept fields then only move, from the first of these bits to the second. */
    final boolean narrow;

    final long sourceBits;
    final long targetBits;

    /** Is counted down by {@link WordImages}. */
    long wordsUntilJoining;

    final ClockFields source;

    /** For each clock of the target, the one that it goes on from, or -1. */
    private final int[] origins;

    WordAction(TimingShape shape, ClockFields source, Effect effect, TargetClocks clocks, ClockFields target) {
        this.target = target;
        this.source = source;
        switches = effect.kind() == Effect.Kind.SWITCH;
        guard = Arrays.stream(effect.guard())
                .map(window -> new ClockBounds(
                        source,
                        Ints.indexOf(shape.clocks, window.place()),
                        window.interval().low(),
                        window.interval().high() == Sets.INFINITY
                                ? NEVER
                                : window.interval().high()))
                .toArray(ClockBounds[]::new);
        origins = new int[target.stops.length];
        boolean inOrder = true;
        int count = 0;
        long from = 0;
        long to = 0;
        for (int clock = 0, last = -1; clock < origins.length; clock++) {
            int origin = Ints.indexOf(shape.clocks, clocks.places()[clock]);
            origins[clock] = origin;
            if (origin >= 0) {
                checkState(source.stops[origin] == target.stops[clock], "a kept clock has another stop");
                inOrder &= origin > last;
                last = origin;
                count += source.stops[origin] > 1 ? 1 : 0;
                from |= source.maskOf[origin] << source.shiftOf[origin];
                to |= target.maskOf[clock] << target.shiftOf[clock];
            }
        }
        kept = target.pack(target.parts(), clock -> origins[clock] < 0 ? 0 : 1);
        forgets = count < source.countStopsAbove(1);
        long longKept = Arrays.stream(origins)
                .filter(origin -> origin >= 0 && source.stops[origin] > LONGEST_TICK)
                .count();
        depth = source.countStopsAbove(LONGEST_TICK) + target.countStopsAbove(LONGEST_TICK) > 2 * longKept ? 1 : 0;
        narrow = inOrder && source.parts() == 1 && target.parts() == 1;
        firstWindow = guard.length == 0 ? ALWAYS : guard[0];
        quick = narrow && guard.length <= 1 && !switches;
        sourceBits = from;
        targetBits = to;
    }

    /** Returns what is equal for all that can stand for each other. */
    static LongArrayList describe(TimingShape shape, ClockFields source, Effect effect, TargetClocks clocks) {
        LongArrayList description = new LongArrayList(2 + 3 * effect.guard().length + clocks.stops().length);
        description.add(source.number);
        description.add(effect.kind() == Effect.Kind.SWITCH ? -1 : effect.guard().length);
        for (Effect.Window window : effect.guard()) {
            description.add(Ints.indexOf(shape.clocks, window.place()));
            description.add(window.interval().low());
            description.add(window.interval().high());
        }
        for (int clock = 0; clock < clocks.stops().length; clock++) {
            int origin = Ints.indexOf(shape.clocks, clocks.places()[clock]);
            description.add(origin >= 0 ? origin : -clocks.stops()[clock]);
        }
        return description;
    }

    /** Does as the other for an action that is {@link #narrow}. */
    long carry(long key) {
        return Long.expand(Long.compress(key, sourceBits), targetBits);
    }

    /** Writes a word's key as the target would have it without a wait. */
    void carry(WordList words, int word, long[] key) {
        if (narrow) {
            key[0] = carry(words.keys[0][word]);
            return;
        }
        Arrays.fill(key, 0);
        for (int clock = 0; clock < origins.length; clock++) {
            if (origins[clock] >= 0) {
                key[target.partOf[clock]] |= source.valueOf(words, word, 0, origins[clock]) << target.shiftOf[clock];
            }
        }
    }
}
