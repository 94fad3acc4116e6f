package org.reachline.cluster.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;

class KeptRepliesTest {
    @Test
    void repliesPastTheLimitAreDroppedUntilAJobEnds() {
        KeptReplies replies = new KeptReplies();
        ScheduledJob job = new ScheduledJob(null, new JobOwner("ada"));
        byte[] noise = new byte[10 << 20];
        new SplittableRandom(1).nextBytes(noise);
        TaskEnding large = new TaskEnding.Answered(1, Packed.of(noise));
        List<String> runs = List.of("a", "b", "c", "d");
        runs.forEach(run -> replies.keep(job, new LeaderOrder.Reply("job", run, large, false)));
        assertThat(runs).filteredOn(run -> replies.find(job, run).isPresent()).containsExactly("a", "b", "c");
        replies.forget(job);
        replies.keep(job, new LeaderOrder.Reply("job", "d", large, false));
        assertThat(runs).filteredOn(run -> replies.find(job, run).isPresent()).containsExactly("d");
    }
}
