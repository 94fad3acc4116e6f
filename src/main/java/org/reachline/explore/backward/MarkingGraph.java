package org.reachline.explore.backward;

import org.jspecify.annotations.Nullable;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * One owner's counted markings, and the moves between them. One thread uses it at a time.
 *
 * <p>The markings of other owners that its moves lead to are <i>copies</i>, and have the numbers after its own. It <i>subscribes</i> to
 * each of them, and their owners then tell it of every change. So every move is followed back by the owner of its source, and
 * a change crosses the network once for each subscriber, however many moves it bears on.
 */
final class MarkingGraph {
    private static final int SUBSCRIPTION_INTS = 3;
    /** What a move takes while a list is made. */
    private static final int BYTES_TO_LIST = 8;

    final OwnMarkings own;
    /** Holds the words of each copy in turn. */
    private final IntColumn copies;

    private final IntColumn shardsOfCopies;
    private final NarrowColumn shapes;
    private final LinkLists leaving;
    private final IntColumn subscriptions;
    private final Columns columns;
    private @Nullable LinkLists entering;
    private @Nullable LinkLists subscribers;

    /** Hears of an owner that has a copy of a marking, and of its number for that. */
    @FunctionalInterface
    interface SubscriberAction {
        void accept(int owner, int copy);
    }

    MarkingGraph(OwnMarkings own, Columns columns) {
        this.own = own;
        this.columns = columns;
        copies = new IntColumn(0, columns);
        shardsOfCopies = new IntColumn(0, columns);
        shapes = new NarrowColumn(own.count, columns);
        leaving = new LinkLists(own.count, columns);
        subscriptions = new IntColumn(0, columns);
    }

    int ownCount() {
        return own.count;
    }

    /** Includes the copies. */
    int count() {
        return own.count + shardsOfCopies.size();
    }

    /** Returns all the states of an own marking. */
    int all(int marking) {
        return own.visited.get(marking);
    }

    /** Adds another owner's marking that it lacks, and returns its number. */
    int addCopy(int[] source, int at, int shard) {
        for (int word = 0; word < own.words; word++) {
            copies.add(source[at + word]);
        }
        shardsOfCopies.add(shard);
        return count() - 1;
    }

    int shardOf(int copy) {
        return shardsOfCopies.get(copy - own.count);
    }

    /** Writes the words of a marking or copy to the beginning of an array. */
    void spell(int marking, int[] target) {
        boolean isOwn = marking < own.count;
        PackedWords.copy(
                isOwn ? own.cells() : copies.cells(),
                (isOwn ? marking : marking - own.count) * own.words,
                target,
                0,
                own.words);
    }

    /** Follows the {@link #leaving} moves of each own marking in turn. */
    void endMoves(int marking, int shape) {
        shapes.set(marking, shape);
        leaving.close(marking);
    }

    void addSubscriber(int marking, int owner, int copy) {
        subscriptions.add(marking);
        subscriptions.add(copy);
        subscriptions.add(owner);
    }

    int shapeOf(int marking) {
        return shapes.get(marking);
    }

    LinkLists leaving() {
        return leaving;
    }

    /** Whether the {@link #entering} moves are listed, or there is room to do so. */
    boolean canListEntering() {
        return entering != null
                || columns.memory.roomBytes() > (long) BYTES_TO_LIST * leaving.size() + (long) Long.BYTES * count();
    }

    /** All moves have been added. */
    LinkLists entering() {
        if (entering == null) {
            entering = leaving.reversed(count());
        }
        return entering;
    }

    /** All subscribers have been added. */
    void forEachSubscriber(int marking, SubscriberAction action) {
        if (subscriptions.size() > 0) {
            listSubscribers();
        }
        LinkLists lists = subscribers;
        if (lists != null) {
            for (int link = lists.first(marking); link < lists.limit(marking); link++) {
                action.accept(lists.label(link), lists.end(link));
            }
        }
    }

    private void listSubscribers() {
        int[] listed = subscriptions.cells();
        subscribers = LinkLists.of(
                own.count,
                sink -> {
                    for (int at = 0; at < subscriptions.size(); at += SUBSCRIPTION_INTS) {
                        sink.accept(listed[at], listed[at + 1], listed[at + 2]);
                    }
                },
                columns);
        subscriptions.clear();
    }
}
