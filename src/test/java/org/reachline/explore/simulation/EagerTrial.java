package org.reachline.explore.simulation;

import org.reachline.explore.forward.WordEncodings;
import org.reachline.explore.shard.EncodingTrial;

/** A real trial, but the first words win as soon as a search has some states and two threads. */
final class EagerTrial implements EncodingTrial {
    private final EncodingTrial real;
    private final boolean first;
    private long searchStates;

    EagerTrial(EncodingTrial real, byte[] present) {
        this.real = real;
        first = WordEncodings.turnsOf(present) == 0;
    }

    @Override
    public boolean advance(long work, long states, int mostThreads) {
        searchStates = states;
        return real.advance(work, states, mostThreads);
    }

    @Override
    public int wantedCores() {
        return real.wantedCores();
    }

    @Override
    public boolean wins(int threads, int nodes) {
        return real.wins(threads, nodes) || (first && threads > 1 && searchStates > 20);
    }

    @Override
    public byte[] encoding() {
        return real.encoding();
    }

    @Override
    public long pendingWork() {
        return real.pendingWork();
    }

    @Override
    public void close() {
        real.close();
    }
}
