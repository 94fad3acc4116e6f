package org.reachline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.Position;

class LogFilesTest {
    @TempDir
    Path folder;

    /** The leader still sends such a file to a member that lags. */
    @Test
    void damageIsNoticedInAFileThatTheSnapshotWhollyCovers() throws IOException {
        byte[] bytes = SegmentFile.bytesOf(LongStream.rangeClosed(1, 5)
                .mapToObj(index ->
                        LogEntryProto.newBuilder().setTerm(1).setIndex(index).build())
                .toList());
        Path file = Files.write(folder.resolve("log_1-5"), bytes);
        LogFiles log = LogFiles.read(folder, new Position(1, 10), SegmentFile::read);
        assertThat(log.hasDamagedCoveredFile()).isFalse();

        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        assertThat(log.hasDamagedCoveredFile()).isTrue();

        Files.delete(file);
        assertThat(log.hasDamagedCoveredFile())
                .as("a file that was purged meanwhile")
                .isFalse();
    }
}
