package org.reachline.explore.tables;

import java.util.Arrays;

/** Numbers of visited states, by configuration and by group of shards. One thread uses it at a time. */
public final class StateCounts {
    private final long[] ofConfiguration;
    private final long[] ofGroup = new long[ShardFunction.GROUPS];

    StateCounts(int configurations) {
        ofConfiguration = new long[configurations];
    }

    /** Returns those of each configuration, in a new array. */
    public long[] byConfiguration() {
        return ofConfiguration.clone();
    }

    public long ofGroup(int group) {
        return ofGroup[group];
    }

    void add(int configuration, int group, long gained) {
        ofGroup[group] += gained;
        ofConfiguration[configuration] = Math.addExact(ofConfiguration[configuration], gained);
    }

    /** Adds another's numbers, which then begin anew. */
    void takeAll(StateCounts other) {
        Arrays.setAll(ofGroup, group -> ofGroup[group] + other.ofGroup[group]);
        Arrays.setAll(ofConfiguration, index -> Math.addExact(ofConfiguration[index], other.ofConfiguration[index]));
        Arrays.fill(other.ofGroup, 0);
        Arrays.fill(other.ofConfiguration, 0);
    }
}
