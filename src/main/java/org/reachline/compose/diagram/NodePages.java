package org.reachline.compose.diagram;

import java.util.Arrays;

/**
 * The words of all nodes, in pages, so that growing never needs room for a second copy. A node lies whole in the page of its
 * first word, which is made longer if need be.
 */
final class NodePages {
    private static final int PAGE_BITS = 19;
    private static final int PAGE_WORDS = 1 << PAGE_BITS;
    private static final int USUAL_LENGTH = PAGE_WORDS + (1 << 10);
    private static final int INITIAL_LENGTH = 1 << 11;

    private final Meter meter;
    private long[][] pages;

    NodePages(Meter meter) {
        this.meter = meter;
        pages = new long[][] {meter.resize(new long[0], INITIAL_LENGTH)};
    }

    long[] pageOf(int node) {
        return pages[node >>> PAGE_BITS];
    }

    /** Returns where in its page a node starts. */
    static int startOf(int node) {
        return node & (PAGE_WORDS - 1);
    }

    /** Returns the page of a new node, with room for its words. The first page starts small. */
    long[] makeRoom(int node, int words) {
        int index = node >>> PAGE_BITS;
        int end = startOf(node) + words;
        return index < pages.length && end <= pages[index].length ? pages[index] : grow(index, end);
    }

    /** Frees the pages that so many words do not need. */
    void shrinkTo(long words) {
        int kept = (int) Math.min(pages.length, Math.ceilDiv(words, PAGE_WORDS));
        Arrays.stream(pages, kept, pages.length).forEach(page -> meter.free((long) Long.BYTES * page.length));
        pages = Arrays.copyOf(pages, kept);
    }

    private long[] grow(int index, int length) {
        long[] old = index < pages.length ? pages[index] : new long[0];
        long[] page =
                meter.resize(old, Math.max(length, index == 0 ? Math.min(2 * length, USUAL_LENGTH) : USUAL_LENGTH));
        pages = Arrays.copyOf(pages, Math.max(pages.length, index + 1));
        pages[index] = page;
        return page;
    }
}
