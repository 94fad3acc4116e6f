package org.reachline.explore.backward;

import java.util.function.IntUnaryOperator;
import org.reachline.explore.tables.BatchReader;
import org.reachline.explore.tables.BatchReaders;
import org.reachline.explore.tables.SetOutbox;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.PackedWords;

/** The post between owners with separate tables. Its batches are those of the forward search, with a record in place of a marking. */
final class BatchPost implements Post {
    private final LabelledSets sets;
    private final int self;
    private final int batchBytes;
    private final MemoryAccount memory;
    private final int[] summaries = new int[StateSets.CAPACITY];
    private SetOutbox outbox;
    private BatchReaders readers;
    private StateSets arrived;

    BatchPost(LabelledSets sets, int self, int batchBytes, MemoryAccount memory) {
        this.sets = sets;
        this.self = self;
        this.batchBytes = batchBytes;
        this.memory = memory;
        begin(PackedWords.FEWEST);
    }

    @Override
    public void open(int recordInts) {
        outbox.assign(self);
        begin(recordInts);
    }

    private void begin(int recordInts) {
        outbox = new SetOutbox(sets, recordInts, batchBytes, memory);
        outbox.assign(self);
        readers = new BatchReaders(sets, recordInts);
        arrived = new StateSets(recordInts, StateSets.CAPACITY);
    }

    @Override
    public void send(int owner, int[] record, int summary, int news) {
        outbox.add(owner, record, 0, summary, news);
    }

    SetOutbox outbox() {
        return outbox;
    }

    void absorb(byte[] batch, Receiver receiver) {
        for (BatchReader reader = readers.open(batch); reader.hasMore(); ) {
            reader.readSome(arrived, summaries);
            for (int index = 0; index < arrived.size; index++) {
                receiver.receive(arrived.markings, index * arrived.words, summaries[index], arrived.sets[index]);
            }
        }
    }

    @Override
    public void update(IntUnaryOperator keep) {
        outbox.update(keep);
        readers.update(keep);
    }
}
