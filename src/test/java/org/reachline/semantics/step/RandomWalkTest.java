package org.reachline.semantics.step;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RandomWalkTest {
    @Test
    void aStepCostsNothingForTheLengthOfAWaitBesideAnAnytimeTransition() {
        RandomWalk walk = new RandomWalk(new Nets(Task.of(Models.parse("""
                module Oven { place baking = 1, open, todo = 600000, done
                  transition bake : baking[2000000000, inf] + todo -> baking + done
                  anytime transition door : baking -> open  transition shut : open[5, inf] -> baking }
                configuration Plant { instance oven : Oven }
                """))));

        IntStream.range(0, 10_000).forEach(_ -> walk.step());

        assertThat(walk.state().marking()).contains(10_000, 590_000);
    }
}
