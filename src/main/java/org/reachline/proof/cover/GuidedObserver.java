package org.reachline.proof.cover;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.reachline.model.Formula;

/**
 * Keeps only the runs that pass through some sights in their order, and through no marking without one. It shows those to another observer,
 * whose tags are 0 or 1. Its own tag is twice the number of the present sight, plus the other's.
 */
final class GuidedObserver implements RunObserver {
    /** A search is at only a few neighbouring positions at a time. */
    private static final int MOST_KEPT_SIGHTS = 1 << 12;

    /** For the test of one place in a formula. */
    private static final int BYTES_PER_TEST = 6 * SearchMeter.OBJECT_BYTES;

    private final CoverGraph graph;
    private final RunObserver inner;
    private final RunSearch.Guide guide;

    /** By position and mode. */
    private final Long2ObjectMap<Formula> sights = new Long2ObjectOpenHashMap<>();

    private long sightBytes;
    private boolean hasArrived;

    GuidedObserver(CoverGraph graph, RunObserver inner, RunSearch.Guide guide) {
        this.graph = graph;
        this.inner = inner;
        this.guide = guide;
    }

    private static int innerOf(int tag) {
        return tag & (RESTART | 1);
    }

    private boolean shows(int position, int marking) {
        graph.meter.tick(1);
        long key = (long) position << Integer.SIZE | graph.mode(marking);
        Formula sight = sights.get(key);
        if (sight == null) {
            sight = guide.sights().apply(position, graph.mode(marking));
            keep(key, sight);
        }
        return graph.holds(sight, marking);
    }

    private void keep(long key, Formula sight) {
        if (sights.size() == MOST_KEPT_SIGHTS) {
            sights.clear();
            graph.meter.refund(sightBytes);
            sightBytes = 0;
        }
        long tests = 1 + sight.places().count();
        graph.meter.tick(tests);
        graph.meter.charge(BYTES_PER_TEST * tests);
        sightBytes += BYTES_PER_TEST * tests;
        sights.put(key, sight);
    }

    private int advance(int position, int marking, int innerTag) {
        int next = position;
        while (next + 1 < guide.length() && shows(next + 1, marking)) {
            next++;
        }
        return next > position || shows(next, marking) ? next << 1 | innerTag : REJECTED;
    }

    @Override
    public int tagAt(int entry) {
        return shows(0, entry) ? advance(0, entry, inner.tagAt(entry)) : REJECTED;
    }

    @Override
    public int tagAfter(int tag, int source, CoverMove move, int target) {
        return advance(tag >> 1, target, inner.tagAfter(innerOf(tag), source, move, target));
    }

    @Override
    public boolean hasClock(int tag) {
        return inner.hasClock(innerOf(tag));
    }

    @Override
    public int mostZones(int tag) {
        return inner.mostZones(innerOf(tag));
    }

    @Override
    public void moved(int tag, int source, CoverMove move, int target, int after, int[] moments, int rows) {
        inner.moved(innerOf(tag), source, move, target, innerOf(after), moments, rows);
    }

    @Override
    public void reached(int tag, int marking, int[] moments, int rows) {
        inner.reached(innerOf(tag), marking, moments, rows);
        hasArrived |= tag >> 1 == guide.length() - 1;
    }

    @Override
    public boolean hasSeenEnough() {
        return guide.endsAtLastSight() ? hasArrived : inner.hasSeenEnough();
    }

    @Override
    public boolean seeksLongTimes() {
        return inner.seeksLongTimes();
    }
}
