package org.reachline.compose;

import java.util.List;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.space.Spaces;

/** What all compositions of a process share. Thread-safe. */
record Workshop(Spaces spaces, List<MemoryPool> pools, CompositionTuning tuning) {
    Workshop forAnotherTask() {
        return new Workshop(spaces.forAnotherTask(), pools, tuning);
    }
}
