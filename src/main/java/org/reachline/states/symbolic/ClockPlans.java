package org.reachline.states.symbolic;

import org.reachline.platform.memory.MemoryAccount;

/** What has been worked out for the layouts of some diagrams. Threads that share sets share this. Thread-safe. */
record ClockPlans(
        Instances<LayoutConversions.Conversion> conversions,
        Instances<Timing> timings,
        Instances<ClockAction> actions) {
    ClockPlans(MemoryAccount memory) {
        this(new Instances<>(memory), new Instances<>(memory), new Instances<>(memory));
    }
}
