package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.tables.BatchReader;
import org.reachline.explore.tables.BatchReaders;
import org.reachline.explore.tables.SetOutbox;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.StateSets;

/**
 * The batches of an owner that searches backwards. They are written as those of the forward search, but in place of a
 * marking's words, a subscription or a cone's message has those, its sender and its copy, and news have their copy, and their layer with whether they are {@link
 * MovePreimages#EVERYTHING}. One thread uses it at a time.
 */
final class BackwardMail implements BackwardPass.Mail, ClockSets.Roots {
    private final LabelledSets sets;
    private final MarkingGraph markings;
    private final int batchBytes;
    private final MemoryAccount memory;
    private final int self;
    private final int[] summaries = new int[StateSets.CAPACITY];
    private SetOutbox outbox;
    private BatchReaders readers;
    private StateSets arrived;
    private int[] record;

    /** It begins with subscriptions. */
    BackwardMail(BackwardPass.Ground ground, int self, int batchBytes) {
        this.self = self;
        this.batchBytes = batchBytes;
        sets = ground.graph().sets();
        markings = ground.markings();
        memory = ground.memory();
        open(markings.words + MarkingGraph.PAIR);
    }

    private void open(int words) {
        outbox = new SetOutbox(sets, words, batchBytes, memory);
        outbox.assign(self);
        readers = new BatchReaders(sets, words);
        arrived = new StateSets(words, StateSets.CAPACITY);
        record = new int[words];
    }

    /** Turns to the news of another pass, at a consistent cut. */
    void beginPass(BackwardPass pass) {
        outbox.assign(self);
        open(MarkingGraph.PAIR + (pass instanceof ConePass ? markings.words : 0));
    }

    SetOutbox outbox() {
        return outbox;
    }

    @Override
    public void name(int copy) {
        System.arraycopy(markings.markings(), copy * markings.words, record, 0, markings.words);
        record[markings.words] = self;
        record[markings.words + 1] = copy;
        outbox.add(markings.ownerOf(copy), record, 0, EMPTY, EMPTY);
    }

    @Override
    public void send(int owner, int copy, int layer, int summary, int news) {
        record[0] = copy;
        record[1] = layer << 1 | (news == MovePreimages.EVERYTHING ? 1 : 0);
        outbox.add(owner, record, 0, summary, news == MovePreimages.EVERYTHING ? EMPTY : news);
    }

    /** Takes in news for a pass, or subscriptions if there has been none. */
    void absorb(byte[] batch, @Nullable BackwardPass pass) {
        for (BatchReader reader = readers.open(batch);
                reader.hasMore();
                sets.diagrams().tidy()) {
            reader.readSome(arrived, summaries);
            int[] cells = arrived.markings;
            for (int index = 0, at = 0; index < arrived.size; index++, at += arrived.words) {
                if (pass == null) {
                    markings.addSubscriber(
                            markings.numberOf(cells, at), cells[at + markings.words], cells[at + markings.words + 1]);
                } else if (pass instanceof ConePass cone) {
                    cone.reach(markings.numberOf(cells, at));
                } else {
                    pass.receive(
                            cells[at],
                            cells[at + 1] >> 1,
                            summaries[index],
                            (cells[at + 1] & 1) == 1 ? MovePreimages.EVERYTHING : arrived.sets[index]);
                }
            }
        }
    }

    @Override
    public void update(IntUnaryOperator keep) {
        outbox.update(keep);
        readers.update(keep);
    }
}
