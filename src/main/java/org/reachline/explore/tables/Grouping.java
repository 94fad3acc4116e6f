package org.reachline.explore.tables;

import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.ShardMap;
import org.reachline.states.symbolic.HomeFinder;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/**
 * Gives the hash that decides a marking's group, for the {@link ShardFunction}. That is its own clock hash, or that of its {@link
 * HomeFinder home} if the map says so. While it goes by homes, one thread uses it at a time.
 */
public final class Grouping {
    private final SetGraph graph;

    private @Nullable HomeFinder homes;
    private boolean byHomes;

    Grouping(SetGraph graph) {
        this.graph = graph;
    }

    /** If that changes its {@link #kind}, all stored markings must be taken out and sorted again. */
    public void follow(ShardMap map) {
        byHomes = map.hasFreeOwners();
    }

    public boolean isByHomes() {
        return byHomes;
    }

    /** Returns a small number that differs between all groupings. */
    public int kind() {
        return byHomes ? 2 : graph.codec().hasRegions() ? 1 : 0;
    }

    public int hashOf(int[] marking) {
        int[] one = new int[1];
        findHashes(marking, 1, one);
        return one[0];
    }

    public void findHashes(int[] markings, int count, int[] hashes) {
        if (!byHomes) {
            graph.codec().findClockHashes(markings, count, hashes);
            return;
        }
        if (homes == null) {
            homes = new HomeFinder(graph);
        }
        homes.find(markings, count, hashes);
    }

    /** Makes the {@link Moves#clockHashes} those of the targets' groups. */
    public void findHashes(Moves moves) {
        if (byHomes) {
            findHashes(moves.targets, moves.size, moves.clockHashes);
        }
    }

    /** Does the same for some sources whose moves have been found, and whose groups are known. */
    public void setHashes(StateSets sources, int[] groups) {
        for (int index = 0; byHomes && index < sources.size; index++) {
            sources.replaceClockHash(index, ShardFunction.clocksOfGroup(groups[index]));
        }
    }
}
