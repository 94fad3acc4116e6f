package org.reachline.cli.checking;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.model.task.Progress;

class ClusterChecksTest {
    @Test
    void theCommandsFullHeapIsNoFinalStatusOfItsJob() {
        assertThat(ClusterChecks.resultOf("m", "j", Progress.NONE, new OutOfMemoryError("Java heap space")))
                .isInstanceOfSatisfying(
                        Result.Pending.class,
                        pending -> assertThat(pending.error()).contains("out of memory", "'result j'"));
    }
}
