package org.reachline.states.symbolic;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;

/** Makes one instance of each {@link ClockLayout}. Sets name those by their ids, so threads that share sets share this. Thread-safe. */
final class LayoutTable {
    private final Instances<ClockLayout> instances;
    private volatile ClockLayout[] byId = new ClockLayout[16];

    LayoutTable(MemoryAccount memory) {
        instances = new Instances<>(memory);
    }

    ClockLayout get(int id) {
        return byId[id];
    }

    synchronized ClockLayout of(long[] stops, int[] levels) {
        instances.beginKey();
        for (int clock = 0; clock < levels.length; clock++) {
            instances.write((int) stops[clock]);
            instances.write(levels[clock]);
        }
        ClockLayout known = instances.find();
        if (known != null) {
            return known;
        }
        ClockLayout layout = instances.add(new ClockLayout(instances.nextId(), stops, levels));
        ClockLayout[] all = layout.id < byId.length ? byId : Arrays.copyOf(byId, 2 * layout.id);
        all[layout.id] = layout;
        byId = all;
        return layout;
    }
}
