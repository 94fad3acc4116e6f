package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.platform.failure.NoVerdictException;

class DiskQuotaTest {
    private static final long DISK_BYTES = 2L << 30;
    private static final long FILE_BYTES = 64 << 20;

    @TempDir
    Path root;

    private long usedBytes;
    private final DiskQuota quota = new DiskQuota(() -> DISK_BYTES - usedBytes);

    @Test
    void anEndlessRunLeavesHalfOfTheDiskToTheNext() {
        assertThatThrownBy(() -> writeForEver("first"))
                .hasMessageContaining("over half of a disk's room")
                .as("another node may have room")
                .hasFieldOrPropertyWithValue("reason", NoVerdictException.Reason.DISK_FULL);
        assertThat(usedBytes).isEqualTo(DISK_BYTES / 2);
        assertThatThrownBy(() -> writeForEver("second")).hasMessageContaining("over half of a disk's room");
        assertThat(usedBytes).isEqualTo(DISK_BYTES / 4 * 3);
    }

    /** The files are sparse. */
    private void writeForEver(String run) throws IOException {
        Path folder = Files.createDirectory(root.resolve(run));
        for (; usedBytes < DISK_BYTES; usedBytes += FILE_BYTES) {
            quota.take(folder, FILE_BYTES);
            try (RandomAccessFile file =
                    new RandomAccessFile(folder.resolve("file-" + usedBytes).toFile(), "rw")) {
                file.setLength(FILE_BYTES);
            }
        }
    }
}
