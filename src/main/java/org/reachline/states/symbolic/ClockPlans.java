package org.reachline.states.symbolic;

import org.reachline.platform.memory.MemoryAccount;

/**
 * The layouts of some sets, and what has been worked out for them. Sets name layouts by their ids, so threads that share sets share this.
 * Thread-safe.
 */
record ClockPlans(
        Instances<ClockLayout> layouts,
        Instances<ClockLayouts.Conversion> conversions,
        Instances<Timing> timings,
        Instances<ClockAction> actions) {
    ClockPlans(MemoryAccount memory) {
        this(new Instances<>(memory), new Instances<>(memory), new Instances<>(memory), new Instances<>(memory));
    }
}
