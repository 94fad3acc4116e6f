package org.reachline.explore.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.explore.message.Batch;

class BatchLinksTest {
    @Test
    void whatIsSentWhileThePollsAreHeldUpCanStillBeSentAgain() {
        BatchLinks links = new BatchLinks(2, 0, 10_000);
        for (int batch = 0; batch < 30; batch++) {
            links.address(new Batch(0, new byte[1_000]), 1);
        }

        assertThat(links.lastToEach(30)).hasSize(30);
        links.notePoll();
        assertThat(links.lastToEach(30)).hasSizeLessThan(10);
    }
}
