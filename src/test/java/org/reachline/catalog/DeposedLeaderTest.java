package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.testing.MemoryNetwork;

class DeposedLeaderTest {
    @TempDir
    Path root;

    @Test
    void itsLateSnapshotDoesNotBringBackEarlierMembers() throws IOException {
        try (TestGroup group = new TestGroup(root, 3)) {
            // The leader's floor lies before its own term, and so does not stop the snapshot.
            String leader = group.leader();
            RunStanding before = group.awaitRun(leader);

            byte[] reply = new CatalogRequest.Raft(
                            MemoryNetwork.peer("deposed"),
                            0,
                            before.group(),
                            CatalogRequest.Raft.Kind.SNAPSHOT,
                            0,
                            0,
                            lateSnapshot(leader, before))
                    .send(group.network.join("deposed"), MemoryNetwork.peer(leader), Duration.ofMinutes(1))
                    .join()
                    .message();

            assertThat(InstallSnapshotReplyProto.parseFrom(reply).getResult())
                    .isEqualTo(InstallSnapshotResult.NOT_LEADER);
            assertThat(group.member(leader).members()).isEqualTo(group.peers());
        }
    }

    private static byte[] lateSnapshot(String name, RunStanding receiver) {
        InstallSnapshotRequestProto.Builder request =
                InstallSnapshotRequestProto.newBuilder().setLeaderTerm(receiver.term() - 1);
        request.getSnapshotChunkBuilder().setRequestIndex(1);
        request.getServerRequestBuilder()
                .setRequestorId(RaftPeerId.valueOf("deposed").toByteString())
                .setReplyId(RaftPeerId.valueOf(name).toByteString())
                .getRaftGroupIdBuilder()
                .setId(RaftGroupId.valueOf(receiver.group().asUuid()).toByteString());
        request.getLastRaftConfigurationLogEntryProtoBuilder()
                .setIndex(1)
                .getConfigurationEntryBuilder()
                .addPeersBuilder()
                .setId(RaftPeerId.valueOf("deposed").toByteString())
                .setAddress("deposed:1");
        return request.build().toByteArray();
    }
}
