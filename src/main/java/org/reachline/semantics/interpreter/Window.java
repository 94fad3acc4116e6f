package org.reachline.semantics.interpreter;

import java.util.List;
import org.reachline.model.Rules;
import org.reachline.model.State;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;

/** The waits, from {@code opens} to {@code closes} inclusive, after which a transition is feasible alone. */
record Window(long opens, long closes) {
    static final long NEVER = Long.MAX_VALUE;
    private static final Window NONE = new Window(NEVER, -1);

    /** Clock stops play no part here: a clock stops only where each arc's verdict on it is final. */
    static Window of(InterpretedNet net, int transition, State state) {
        long opens = 0;
        long closes = NEVER;
        for (Transition.Take take : net.takes(transition)) {
            if (state.marking()[take.place()] < take.weight()) {
                return NONE;
            }
            long clock = state.clocks()[take.place()];
            opens = Math.max(opens, take.earliest() - clock);
            if (take.hasDeadline()) {
                closes = Math.min(closes, take.latest() - clock);
            }
        }
        for (TokenCondition part : net.guard(transition)) {
            if (!part.holds(state.marking())) {
                return NONE;
            }
        }
        return opens <= closes ? new Window(opens, closes) : NONE;
    }

    /** Returns the first wait from {@code delay} on that lies in one of some windows, or {@link #NEVER}. */
    static long firstOpen(List<Window> windows, long delay) {
        long first = NEVER;
        for (Window window : windows) {
            if (delay <= window.closes) {
                first = Math.min(first, Math.max(delay, window.opens));
            }
        }
        return first;
    }

    boolean contains(long delay) {
        return opens <= delay && delay <= closes;
    }

    /** Returns the wait after which a spontaneous transition with this window is due, or {@link #NEVER}. */
    long due(Rules.Timing timing) {
        boolean mayWait = timing == Rules.Timing.WINDOWS && opens != NEVER && closes != NEVER;
        return mayWait ? closes : opens;
    }
}
