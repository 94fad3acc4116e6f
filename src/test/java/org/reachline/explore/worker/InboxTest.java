package org.reachline.explore.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.explore.message.Batch;

class InboxTest {
    private final Inbox inbox = new Inbox(3);

    @Test
    void aBatchWaitsForTheEarlierOnesOfItsSenderAlone() {
        Batch second = batch(1, 1);
        Batch other = batch(2, 0);
        Batch first = batch(1, 0);

        inbox.add(second);
        inbox.add(other);
        assertThat(inbox.poll()).isSameAs(other);
        assertThat(inbox.poll()).isNull();

        inbox.add(first);
        assertThat(inbox.poll()).isSameAs(first);
        assertThat(inbox.poll()).isSameAs(second);
    }

    @Test
    void aFormerOwnersBatchesStandAlone() {
        Batch batch = batch(Batch.NO_OWNER, 5);

        inbox.add(batch);

        assertThat(inbox.poll()).isSameAs(batch);
    }

    private static Batch batch(int sender, int sequence) {
        return Compression.plain(new byte[] {1}).addressed(0, sender, sequence);
    }
}
