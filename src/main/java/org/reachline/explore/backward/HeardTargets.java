package org.reachline.explore.backward;

import java.util.function.IntPredicate;

/** The markings and copies that have had a turn in a pass. One thread uses it at a time. */
final class HeardTargets {
    private final MarkingGraph markings;
    private final IntPredicate passable;
    private final IntPredicate takes;
    private final MarkingBits heard;

    /** Only {@code passable} markings expect news, and only along the moves with labels that it {@code takes}. */
    HeardTargets(MarkingGraph markings, IntPredicate passable, IntPredicate takes, Columns columns) {
        this.markings = markings;
        this.passable = passable;
        this.takes = takes;
        heard = new MarkingBits(markings.count(), columns);
    }

    void add(int marking) {
        heard.set(marking);
    }

    /** Whether a target of an own marking has had no turn. */
    boolean lacksNews(int marking) {
        LinkLists leaving = markings.leaving();
        int limit = passable.test(marking) ? leaving.limit(marking) : 0;
        for (int at = leaving.first(marking); at < limit; at++) {
            int target = leaving.end(at);
            if (!heard.get(target) && target != marking && takes.test(leaving.label(at))) {
                return true;
            }
        }
        return false;
    }

    void free() {
        heard.free();
    }
}
