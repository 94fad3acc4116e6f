package org.reachline.semantics.interpreter;

import java.util.NavigableSet;
import java.util.Objects;

/** The waits after which edges are looked for. */
@FunctionalInterface
interface WaitChoice {
    WaitChoice ALL = wait -> wait;

    /** Returns the shortest one that is at least this long, or {@link Window#NEVER}. */
    long from(long wait);

    static WaitChoice multiplesOf(long stride) {
        return wait -> wait == Window.NEVER ? wait : Math.ceilDiv(wait, stride) * stride;
    }

    static WaitChoice among(NavigableSet<Long> waits) {
        return wait -> Objects.requireNonNullElse(waits.ceiling(wait), Window.NEVER);
    }
}
