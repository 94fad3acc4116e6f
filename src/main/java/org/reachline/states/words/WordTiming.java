package org.reachline.states.words;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.symbolic.TimingShape;

/** How time passes for words. It names no places, so many {@link TimingShape}s share one. Immutable. */
final class WordTiming {
    /** Lies beyond every clock value and every wait, and leaves room for sums. */
    static final long NEVER = 1L << 40;

    final boolean instant;
    final ClockFields fields;

    /**
     * For each clock that ends a wait, the value at which it does, and the last at which all its windows are still open. There are none
     * if no time passes, or if a transition waits for several clocks.
     */
    final ClockBounds[] deadlines;

    /** Whether keys have one part, and a clock ends the wait one unit after it starts, as one of a sampled input does. */
    final boolean hasShortWaits;

    WordTiming(TimingShape shape, IndexedNet net, ClockFields fields) {
        instant = shape.instant;
        this.fields = fields;
        long[] due = new long[shape.clocks.length];
        Arrays.fill(due, NEVER);
        long[] open = due.clone();
        boolean simple = !shape.instant;
        for (int starter : shape.starters) {
            Take[] takes = net.timedTakes(starter);
            simple &= takes.length == 1 || net.anytime(starter);
            if (simple && !net.anytime(starter)) {
                int clock = Ints.indexOf(shape.clocks, takes[0].place());
                due[clock] = Math.min(due[clock], net.lingers(starter) ? takes[0].latest() : takes[0].earliest());
                open[clock] = Math.min(open[clock], takes[0].hasDeadline() ? takes[0].latest() : NEVER);
            }
        }
        deadlines = IntStream.range(0, simple ? due.length : 0)
                .filter(clock -> due[clock] != NEVER)
                .mapToObj(clock -> new ClockBounds(fields, clock, due[clock], open[clock]))
                .toArray(ClockBounds[]::new);
        hasShortWaits = fields.parts() == 1 && Arrays.stream(deadlines).anyMatch(deadline -> deadline.low() == 1);
    }

    /** Returns what is equal for all that can stand for each other. */
    List<Object> description() {
        return List.of(instant, fields, List.of(deadlines));
    }
}
