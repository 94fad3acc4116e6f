package org.reachline.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.Checksum;

class LogFilesTest {
    @TempDir
    Path folder;

    /** The leader still sends such a file to a member that lags. */
    @Test
    void damageIsNoticedInAFileThatTheSnapshotWhollyCovers() throws IOException {
        byte[] bytes = bytesOf(LongStream.rangeClosed(1, 5)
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

    private static byte[] bytesOf(List<LogEntryProto> entries) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write("RaftLog1".getBytes(UTF_8));
        for (LogEntryProto entry : entries) {
            ByteArrayOutputStream frame = new ByteArrayOutputStream();
            entry.writeDelimitedTo(frame);
            frame.writeTo(file);
            file.write(Ints.toByteArray(Checksum.of(frame.toByteArray())));
        }
        return file.toByteArray();
    }
}
