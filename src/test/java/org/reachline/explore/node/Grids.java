package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.shard.StateSpaces;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;

/** Tasks of a known size: counters that run down independently, and deadlock when all have. */
final class Grids {
    static final StateSpaces TASKS = new TaskSpaces();

    private Grids() {}

    /** Returns a task of {@code side} to the power of {@code counters} states. */
    static byte[] grid(int counters, int side) {
        String instances = IntStream.range(0, counters)
                .mapToObj(index -> "instance c" + index + " : Counter")
                .collect(Collectors.joining("\n"));
        String text =
                "module Counter { place left = %d, done  transition count : left -> done }\nconfiguration Grid { %s }"
                        .formatted(side - 1, instances);
        return CanonicalTask.of(Task.of(Models.parse(text))).bytes();
    }

    static CheckOptions options(int spread, long maxStates, long checkpointMillis) {
        return new CheckOptions(false, CheckOptions.Method.EXPLORE, spread, maxStates, false, checkpointMillis);
    }

    static void assertCounted(Outcome outcome, int counters, int side) {
        BigInteger face = BigInteger.valueOf(side).pow(counters - 1);
        assertThat(outcome.shares().getFirst().states()).isEqualTo(face.multiply(BigInteger.valueOf(side)));
        assertThat(outcome.shares().getFirst().edges())
                .isEqualTo(face.multiply(BigInteger.valueOf((side - 1L) * counters)));
    }

    static void assertExplored(Outcome outcome, int counters, int side) {
        assertCounted(outcome, counters, side);
        assertThat(outcome.witnesses())
                .singleElement()
                .satisfies(witness -> assertThat(witness.moves()).hasSize(counters * (side - 1)));
    }
}
