package org.reachline.explore.backward;

import java.util.ArrayList;
import java.util.List;

/**
 * Why states became pending in a {@link PathPass}. An entry has some states of a marking, and the news of a target that they lead to. It is
 * written from the front, and then read once from the end. One thread uses it at a time.
 *
 * <p>It grows by <i>pages</i>, and only the last is in use. When memory is short, it moves the others to disk.
 */
final class PathLog {
    private static final int SOURCE = 0;
    private static final int TARGET = 1;
    private static final int ENTRY_INTS = 2;

    /** Memory is short once the room that is left is less than this part of what the owner holds. */
    private static final int HELD_PER_ROOM = 3;

    private static final int LEAST_PAGE_INTS = 1 << 10;
    private static final int MOST_PAGE_INTS = 1 << 17;

    /** A page ends sooner unless there are so many bytes of room for each of its ints, and for the sets that they keep alive. */
    private static final int ROOM_PER_INT = 256;

    private final Columns columns;
    private final List<Page> pages = new ArrayList<>();

    /** Where the entry that is being read begins in the last page, or -1 while it is written. */
    private int entry = -1;

    private record Page(IntColumn markings, SetColumn sets) {
        void free() {
            markings.free();
            sets.free();
        }
    }

    PathLog(Columns columns) {
        this.columns = columns;
    }

    void add(int source, int states, int target, int news) {
        if (pages.isEmpty() || isClosed(pages.getLast().markings)) {
            beginPage();
        }
        Page page = pages.getLast();
        page.markings.add(source);
        page.markings.add(target);
        page.sets.add(states);
        page.sets.add(news);
    }

    private boolean isClosed(IntColumn last) {
        return last.heldBytes() == 0
                || (last.size() % LEAST_PAGE_INTS == 0
                        && last.size() >= Math.min(MOST_PAGE_INTS, columns.memory.roomBytes() / ROOM_PER_INT));
    }

    private void beginPage() {
        if (columns.memory.roomBytes() < columns.memory.familyBytes() / HELD_PER_ROOM) {
            for (Page page : pages) {
                page.markings.swapOut();
                page.sets.swapOut();
            }
        }
        pages.add(new Page(new IntColumn(0, columns), new SetColumn(0, columns)));
    }

    /** Turns to the entry before the present one, or at first to the last. Throws if there is none. */
    void goBack() {
        if (entry == 0) {
            pages.removeLast().free();
        }
        entry = (entry <= 0 ? pages.getLast().markings.size() : entry) - ENTRY_INTS;
    }

    int source() {
        return pages.getLast().markings.get(entry + SOURCE);
    }

    int states() {
        return pages.getLast().sets.get(entry + SOURCE);
    }

    int target() {
        return pages.getLast().markings.get(entry + TARGET);
    }

    int news() {
        return pages.getLast().sets.get(entry + TARGET);
    }

    void free() {
        pages.forEach(Page::free);
    }
}
