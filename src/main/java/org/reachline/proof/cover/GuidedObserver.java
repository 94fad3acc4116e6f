package org.reachline.proof.cover;

/**
 * Keeps only the runs that pass through some facts in their order, and through no marking without one. It shows those to another observer,
 * whose tags are 0 or 1. Its own tag is twice the number of the present fact, plus the other's.
 */
final class GuidedObserver implements RunObserver {
    private final CoverGraph graph;
    private final RunObserver inner;
    private final RunSearch.Guide guide;
    private boolean hasArrived;

    GuidedObserver(CoverGraph graph, RunObserver inner, RunSearch.Guide guide) {
        this.graph = graph;
        this.inner = inner;
        this.guide = guide;
    }

    private static int innerOf(int tag) {
        return tag & (RESTART | 1);
    }

    private int advance(int position, int marking, int innerTag) {
        int next = position;
        while (next + 1 < guide.facts().size() && graph.holds(guide.facts().get(next + 1), marking)) {
            next++;
        }
        return graph.holds(guide.facts().get(next), marking) ? next << 1 | innerTag : REJECTED;
    }

    @Override
    public int tagAt(int entry) {
        return graph.holds(guide.facts().getFirst(), entry) ? advance(0, entry, inner.tagAt(entry)) : REJECTED;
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
        hasArrived |= tag >> 1 == guide.facts().size() - 1;
    }

    @Override
    public boolean hasSeenEnough() {
        return guide.endsAtLastFact() ? hasArrived : inner.hasSeenEnough();
    }

    @Override
    public boolean seeksLongTimes() {
        return inner.seeksLongTimes();
    }
}
