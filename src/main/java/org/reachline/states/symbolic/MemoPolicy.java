package org.reachline.states.symbolic;

/**
 * Decides whether results are interned and remembered. That adds about half to the cost of computing them, so after a
 * stretch in which most questions were new, the memos are passed by for a longer one. One thread uses it at a time.
 */
final class MemoPolicy {

    private static final int BYPASSES_PER_QUESTION = 8;

    /** A stretch ends after so many new questions. */
    long tellingMisses = 1 << 15;

    private long questions;
    private long misses;
    private long bypassesLeft;

    boolean remembers() {
        return bypassesLeft <= 0;
    }

    /** Takes note of some questions, for some of which the answer had to be computed. */
    void record(int asked, int computed) {
        if (!remembers()) {
            bypassesLeft -= asked;
            return;
        }
        questions += asked;
        misses += computed;
        if (misses > tellingMisses) {
            bypassesLeft = 3 * misses > 2 * questions ? BYPASSES_PER_QUESTION * questions : 0;
            questions = 0;
            misses = 0;
        }
    }
}
