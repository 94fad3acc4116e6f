package org.reachline.platform.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs in a JVM of its own, with the heap of a node on one core. */
class JavaHeapTest {
    private static final int MIB = 1 << 20;

    @Test
    void aGrownHeapKeepsItsSizeUntilItIsToldToShrink() throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of("-Xms96m", "-Xmx1g", "-XX:-ShrinkHeapInSteps", "-XX:+UseSerialGC"));
        command.addAll(List.of("-XX:NewSize=48m", "-XX:NewRatio=15", "-XX:PretenureSizeThreshold=200k"));
        command.add(JavaHeapTest.class.getName());
        Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();

        String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
        assertThat(jvm.waitFor()).as(output).isZero();
    }

    public static void main(String[] arguments) {
        JavaHeap heap = new JavaHeap();
        heap.grow(500L * MIB, () -> false);
        assertThat(heap.takenBytes()).isLessThan(150L * MIB);

        heap.grow(500L * MIB, () -> true);
        long grownBytes = heap.takenBytes();
        assertThat(grownBytes).isBetween(500L * MIB, 650L * MIB);

        long collections = fullCollections();
        heap.tidy();
        makeGarbage(300);
        assertThat(fullCollections()).isEqualTo(collections);
        heap.tidy();
        makeGarbage(300);
        assertThat(fullCollections()).isEqualTo(collections + 1);
        assertThat(heap.takenBytes()).isEqualTo(grownBytes);

        heap.shrink();
        assertThat(heap.takenBytes()).isLessThan(150L * MIB);
    }

    private static void makeGarbage(int mebibytes) {
        assertThat(new byte[mebibytes * MIB]).isNotEmpty();
    }

    private static long fullCollections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals("MarkSweepCompact"))
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }
}
