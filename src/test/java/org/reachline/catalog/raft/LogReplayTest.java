package org.reachline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.disk.Changes;
import org.reachline.catalog.disk.Snapshots;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Position;

class LogReplayTest {
    private static final ByteString WRITE = ByteString.copyFrom(Changes.encode(Map.of("job", new byte[100]), Set.of()));

    private final Table table = new Snapshots(Path.of("never-written")).newTable(Position.NONE, 0);
    private final LogReplay replay = new LogReplay(table);

    @Test
    void aWriteShowsOnlyWithItsLastPart() throws IOException {
        replay.apply(entry(1, 1, new LogPart(1, 5, false, WRITE.substring(0, 50))));
        replay.skip(new Position(1, 2));
        assertThat(table.get("job")).isEmpty();
        assertThat(table.position()).isEqualTo(Position.NONE);
        replay.apply(entry(1, 3, new LogPart(1, 5, true, WRITE.substring(50))));
        assertThat(table.get("job").orElseThrow()).hasSize(100);
        assertThat(table.position()).isEqualTo(new Position(1, 3));
    }

    @Test
    void theNextTermDropsAnUnfinishedWrite() throws IOException {
        replay.apply(entry(1, 1, new LogPart(1, 5, false, WRITE.substring(0, 50))));
        replay.apply(entry(2, 2, new LogPart(2, 6, true, WRITE)));
        assertThat(table.scan("")).containsOnlyKeys("job");
        assertThat(table.get("job").orElseThrow()).containsOnly(0);
    }

    @Test
    void aWriteThatWasLoggedAfterItsLeadHasNoEffect() throws IOException {
        assertThat(replay.apply(entry(2, 1, new LogPart(1, 5, true, WRITE)))).isFalse();
        assertThat(table.get("job")).isEmpty();
    }

    private static LogEntryProto entry(long term, long index, LogPart part) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(part.encode()))
                .build();
    }
}
