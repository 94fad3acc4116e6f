package org.reachline.explore.backward;

import java.util.function.Consumer;

/**
 * A list of <i>links</i> for each marking. A link is a move, with the marking at its other end and its {@link MoveLabels label}. Or it is a
 * subscriber, with its number for its copy, and with the owner as its label. One thread uses it at a time.
 */
final class LinkLists {
    private final Columns columns;
    private final IntColumn starts;
    private final NarrowColumn labels;
    private final NarrowColumn ends;
    private int size;

    /** Takes the links of all markings. */
    @FunctionalInterface
    interface Sink {
        void accept(int marking, int end, int label);
    }

    /** Makes empty lists, which are then {@link #add}ed to in their order. */
    LinkLists(int markings, Columns columns) {
        this(new IntColumn(markings + 1L, columns), 0, columns);
    }

    private LinkLists(IntColumn starts, int size, Columns columns) {
        this.columns = columns;
        this.starts = starts;
        this.size = size;
        ends = new NarrowColumn(size, columns);
        labels = new NarrowColumn(size, columns);
    }

    /** Returns the lists of some links, which are given twice, in any order. */
    static LinkLists of(int markings, Consumer<Sink> links, Columns columns) {
        IntColumn column = new IntColumn(markings + 1L, columns);
        int[] starts = column.cellsToChange();
        links.accept((marking, _, _) -> starts[marking]++);
        IntColumn.accumulate(starts);
        LinkLists lists = new LinkLists(column, starts[markings], columns);
        links.accept((marking, end, label) -> lists.set(--starts[marking], end, label));
        return lists;
    }

    /** Returns the lists of the other ends, of which there are so many. */
    LinkLists reversed(int markings) {
        return of(
                markings,
                sink -> {
                    for (int marking = starts.size() - 2; marking >= 0; marking--) {
                        for (int link = first(marking); link < limit(marking); link++) {
                            sink.accept(end(link), marking, label(link));
                        }
                    }
                },
                columns);
    }

    int size() {
        return size;
    }

    int first(int marking) {
        return starts.get(marking);
    }

    int limit(int marking) {
        return starts.get(marking + 1);
    }

    int countOf(int marking) {
        return limit(marking) - first(marking);
    }

    int end(int link) {
        return ends.get(link);
    }

    int label(int link) {
        return labels.get(link);
    }

    /** Adds a link to the first list that is not {@link #close}d. */
    void add(int end, int label) {

        set(size++, end, label);
    }

    void close(int marking) {
        starts.set(marking + 1, size);
    }

    private void set(int link, int end, int label) {
        ends.set(link, end);
        labels.set(link, label);
    }
}
