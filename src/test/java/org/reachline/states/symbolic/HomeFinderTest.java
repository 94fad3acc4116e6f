package org.reachline.states.symbolic;

import org.reachline.testing.Models;
import org.reachline.model.State;
import org.reachline.semantics.step.Nets;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.symbolic.marking.MarkingCodec;

class HomeFinderTest {
    /** The walks from the first markings are cut short, although they meet those that were known to get home. */
    @Test
    void aHomeDoesNotDependOnWhatWasAskedBefore() {
        Task task = Task.of(Models.parse("""
                module Chute { place upper = 50, lower  transition slide : upper -> lower }
                configuration Line { instance chute : Chute }
                """));
        MarkingCodec codec = new MarkingCodec(new Nets(task), 0);
        SetGraph graph = new SetGraph(codec, new MemoryAccount(new MemoryPool(64 << 20)));
        HomeFinder used = new HomeFinder(graph);

        new SplittableRandom(1).ints(500, 0, 51).forEach(slid -> {
            int[] marking = codec.pack(new State(0, new int[] {50 - slid, slid}, new long[2]));
            assertThat(homeOf(marking, used)).as("after %d", slid).isEqualTo(homeOf(marking, new HomeFinder(graph)));
        });
    }

    private static int homeOf(int[] marking, HomeFinder finder) {
        int[] hash = new int[1];
        finder.findWhole(marking, 1, hash);
        return hash[0];
    }
}
