package org.reachline.model.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class WorkTest {
    @Test
    void sumsOfStatesStopAtTheLargestNumber() {
        long many = Long.MAX_VALUE - 1;
        Work work = new Work(many, 0, 0, 0, many, 0);
        Progress progress = Progress.ofStates(many, many);

        assertThat(work.plus(work)).isEqualTo(new Work(Long.MAX_VALUE, 0, 0, 0, Long.MAX_VALUE, 0));
        assertThat(progress.plus(progress)).isEqualTo(Progress.ofStates(Long.MAX_VALUE, Long.MAX_VALUE));
    }
}
