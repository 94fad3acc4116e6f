package org.reachline.explore.backward;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * The post of one member of a {@link BackwardTeam}. They share their sets, so a letter only names those. What is sent in one round is
 * read in the next, each box by its addressee.
 */
final class TeamPost implements Post {
    private static final int SETS = 2;

    private List<IntColumn> filling;
    private List<IntColumn> sealed;
    private int letterInts;

    TeamPost(int members, Columns columns) {
        filling =
                Stream.generate(() -> new IntColumn(0, columns)).limit(members).toList();
        sealed = Stream.generate(() -> new IntColumn(0, columns)).limit(members).toList();
    }

    @Override
    public void open(int recordInts) {
        letterInts = SETS + recordInts;
    }

    void clear() {
        Iterables.concat(filling, sealed).forEach(IntColumn::clear);
    }

    @Override
    public void send(int owner, int[] record, int summary, int news) {
        IntColumn box = filling.get(owner);
        box.add(summary);
        box.add(news);
        for (int index = SETS; index < letterInts; index++) {
            box.add(record[index - SETS]);
        }
    }

    /** Counts the letters of this round. */
    long size() {
        long ints = 0;
        for (IntColumn box : filling) {
            ints += box.size();
        }
        return ints / letterInts;
    }

    /** Ends a round, while no member works. The letters of the one before have been delivered. */
    void seal() {
        List<IntColumn> empty = sealed;
        sealed = filling;
        filling = empty;
    }

    void deliver(int owner, Receiver receiver) {
        IntColumn box = sealed.get(owner);
        for (int at = 0; at < box.size(); at += letterInts) {
            receiver.receive(box.cells(), at + SETS, box.get(at), box.get(at + 1));
        }
        box.truncate(0);
    }

    @Override
    public void update(IntUnaryOperator keep) {
        for (IntColumn box : filling) {
            for (int at = 0; at < box.size(); at += letterInts) {
                box.set(at, keep.applyAsInt(box.get(at)));
                box.set(at + 1, keep.applyAsInt(box.get(at + 1)));
            }
        }
    }
}
