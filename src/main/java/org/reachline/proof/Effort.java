package org.reachline.proof;

/** How much one pass of the ladder may spend on a search, in moves from zones. A core makes about three million a second. */
enum Effort {
    /** Only stations and their neighbours. */
    SLICES(300_000, 0, 0, 0),
    /** Also the whole line on interfaces, with hulls. */
    LINE(300_000, 4_000_000, 0, 0),
    /** Larger slices, with lemmas on what the rest of the line does for them. */
    LEMMAS(1_000_000, 4_000_000, 2_000_000, 0),
    LARGE_LINE(4_000_000, 40_000_000, 10_000_000, 0),
    /** Larger slices and lines, and the line without interfaces or hulls. */
    ALL(60_000_000, 1_500_000_000, 40_000_000, 20_000_000);

    final long sliceWork;
    final long lineWork;
    final long lemmaWork;
    final long preciseWork;

    Effort(long sliceWork, long lineWork, long lemmaWork, long preciseWork) {
        this.sliceWork = sliceWork;
        this.lineWork = lineWork;
        this.lemmaWork = lemmaWork;
        this.preciseWork = preciseWork;
    }

    boolean hasLemmas() {
        return lemmaWork > 0;
    }
}
