package org.reachline.explore.tables;

import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.SetGraph;

/** One thread's way through stretches that several threads take from. Closing it gives back what it has not finished. */
public final class StretchCursor implements AutoCloseable {
    private final Deque<TableStretch> stretches;
    private final ClockSets clockSets;
    private @Nullable TableStretch current;

    public StretchCursor(Deque<TableStretch> stretches, SetGraph graph) {
        clockSets = graph.sets().store();
        this.stretches = stretches;
    }

    /** Shows a stretch that has advanced to a further marking, or returns false if there is none. */
    public boolean giveNext(Consumer<TableStretch> action) {
        while (current == null || !current.advance(clockSets)) {
            current = stretches.poll();
            if (current == null) {
                return false;
            }
        }
        action.accept(current);
        return true;
    }

    @Override
    public void close() {
        if (current != null) {
            stretches.push(current);
            current = null;
        }
    }
}
