package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.cluster.protocol.Vitals;

class DiskWatchTest {
    @Test
    void aDiskThatTakesWritesButFailsToSyncThemHasNoRoom(@TempDir Path folder) throws IOException {
        Files.createSymbolicLink(folder.resolve("probe"), Path.of("/dev/null"));
        try (DiskWatch disk = new DiskWatch(folder, Set::of, Ticker.systemTicker())) {
            assertThat(disk.freeBytes()).isZero();
        }
    }

    @Test
    void aDiskThatTakesNoCheckpointsHasNoRoom(@TempDir Path folder) throws IOException {
        Files.createFile(folder.resolve("checkpoints"));
        try (DiskWatch disk = new DiskWatch(folder, Set::of, Ticker.systemTicker())) {
            assertThat(disk.freeBytes()).isZero();
        }
    }

    @Test
    void aDiskThatDoesNotAnswerLosesItsReading(@TempDir Path folder) {
        AtomicLong nanos = new AtomicLong();
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return nanos.get();
            }
        };
        CompletableFuture<Void> asked = new CompletableFuture<>();
        CompletableFuture<Set<String>> answer = new CompletableFuture<>();
        try (DiskWatch disk = new DiskWatch(
                folder,
                () -> {
                    asked.complete(null);
                    return answer.join();
                },
                ticker)) {
            try {
                asked.join();
                assertThat(disk.freeBytes()).isPositive();
                nanos.set(TimeUnit.SECONDS.toNanos(11));
                assertThat(disk.freeBytes()).isEqualTo(Vitals.DISK_IS_LATE);
                nanos.set(TimeUnit.SECONDS.toNanos(31));
                assertThat(disk.freeBytes()).isEqualTo(Vitals.DISK_HANGS);
            } finally {
                answer.complete(Set.of());
            }
        }
    }
}
