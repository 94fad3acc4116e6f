package org.reachline.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.compose.Composer;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.StateSpace;
import org.reachline.model.Property;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Allocations;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** Shows on a small scale why a task of few states gets no verdict if it has very many configurations or local properties. */
final class LargeTasksTest {
    private static final int THREADS = 4;

    /** A wait through many tasks is judged in one that has all their configurations. */
    @Test
    @KnownIssue(
            because = "the tables for each configuration and thread are not charged to --memory",
            failsWith = "[the heap that the pool does not know of]")
    void theTablesOfManyConfigurationsCountAsMemory() {
        byte[] task = CanonicalTask.of(
                        task(
                                """
                        module M { place a = 1, b  transition t : a[1, inf] -> b }  module Z { place done = 1 }
                        initial C0  configuration C4000 { instance z : Z }  property p : m.a leads to z.done
                        """
                                        + lines(
                                                4_000,
                                                "configuration C%1$d { instance m : M }  urgent switch s%1$d : C%1$d -> C%2$d when m.b")))
                .bytes();

        long beforeBytes = usedHeapBytes();
        long openBytes = unchargedBytesWhileOpen(task);

        // What other tests have left may be freed meanwhile.
        assertThat(openBytes - Math.min(beforeBytes, usedHeapBytes()))
                .as("the heap that the pool does not know of")
                .isLessThan(8 << 20);
    }

    @Test
    @KnownIssue(
            because = "each local property takes work for every instance of the line",
            failsWith = "[the work for eight times the instances]")
    void localPropertiesTakeWorkInProportionToTheirNumber() {
        var _ = bytesToJudge(25);
        long fewBytes = bytesToJudge(25);

        assertThat(bytesToJudge(200))
                .as("the work for eight times the instances")
                .isLessThan(12 * fewBytes);
    }

    private static long unchargedBytesWhileOpen(byte[] task) {
        MemoryPool memory = new MemoryPool(1 << 28);
        StateSpace space = new TaskSpaces().open(task);
        byte[] encoding = space.chooseEncoding();
        List<MemoryShards> owners = IntStream.range(0, THREADS)
                .mapToObj(seed -> space.newShards(encoding, memory, seed))
                .toList();
        long bytes = usedHeapBytes() - memory.usedBytes();
        owners.forEach(MemoryShards::close);
        return bytes;
    }

    private static long usedHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static long bytesToJudge(int instances) {
        Task task = task("""
                module Valve { place shut = 1, open  transition drop : open -> shut
                  property closes : open leads to shut }
                module Scan { place a = 1  transition tick : a[1, inf] -> a }
                configuration Line { instance scan : Scan  %s }
                """.formatted(lines(instances, "instance v%d : Valve")));
        Composer composer = new Composer(Store.NONE, new MemoryPool(1 << 28));
        return Allocations.of(
                () -> assertThat(composer.compose(task, _ -> {}).outcome().verdicts())
                        .hasSize(instances)
                        .allMatch(Verdict::holds));
    }

    /** Each line is filled in with its number and the next. */
    private static String lines(int count, String line) {
        return IntStream.range(0, count)
                .mapToObj(index -> line.formatted(index, index + 1))
                .collect(Collectors.joining("\n"));
    }

    private static Task task(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        return Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
    }
}
