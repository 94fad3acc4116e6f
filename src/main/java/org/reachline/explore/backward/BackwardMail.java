package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import org.jspecify.annotations.Nullable;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.states.symbolic.MovePreimages;

/**
 * What one {@link SetOwner} tells the others. The record of a subscription, or of a marking in a cone, has that marking's words, its
 * sender with its group, and the sender's copy. That of news has their copy, and their layer with whether they are {@link
 * MovePreimages#EVERYTHING}. One thread uses it at a time.
 */
final class BackwardMail {
    /** A sender and a group share one int. */
    static final int MOST_OWNERS = Integer.MAX_VALUE / ShardFunction.GROUPS;

    private static final int PAIR = 2;

    private final MarkingGraph markings;
    private final OwnerFinder owners;
    private final int self;
    private final Post post;
    private final int words;
    private final int[] record;

    /** It begins with subscriptions. */
    BackwardMail(MarkingGraph markings, OwnerFinder owners, int self, Post post) {
        this.markings = markings;
        this.owners = owners;
        this.self = self;
        this.post = post;
        words = markings.own.words;
        record = new int[namingInts(words)];
        post.open(record.length);
    }

    /** Returns the length of a record that names a marking of so many words. */
    static int namingInts(int words) {
        return words + PAIR;
    }

    /** Turns to the news of another pass, at a consistent cut. */
    void beginPass(GraphPass pass) {
        post.open(PAIR + (pass instanceof ConePass ? words : 0));
    }

    /** Names a copy's marking to its owner. */
    void name(int copy) {
        int shard = markings.shardOf(copy);
        markings.spell(copy, record);
        record[words] = self * ShardFunction.GROUPS + ShardFunction.groupOf(shard);
        record[words + 1] = copy;
        post.send(owners.ownerOf(record, shard), record, EMPTY, EMPTY);
    }

    /**
     * Takes interned news for a copy that another owner has. The summary is an interned set that the subscriber needs
     * besides, and the layer is a number whose meaning is up to the pass.
     */
    void send(int owner, int copy, int layer, int summary, int news) {
        record[0] = copy;
        record[1] = layer << 1 | (news == MovePreimages.EVERYTHING ? 1 : 0);
        post.send(owner, record, summary, news == MovePreimages.EVERYTHING ? EMPTY : news);
    }

    /** Takes a letter for a pass, or a subscription if there has been none. */
    void receive(int[] cells, int at, int summary, int news, @Nullable GraphPass pass) {
        if (pass == null) {
            markings.addSubscriber(named(cells, at), cells[at + words] / ShardFunction.GROUPS, cells[at + words + 1]);
        } else if (pass instanceof ConePass cone) {
            cone.find(named(cells, at));
        } else {
            pass.receive(
                    cells[at], cells[at + 1] >> 1, summary, (cells[at + 1] & 1) == 1 ? MovePreimages.EVERYTHING : news);
        }
    }

    private int named(int[] cells, int at) {
        return markings.own.numberOf(cells, at, cells[at + words] % ShardFunction.GROUPS);
    }
}
