package org.reachline.cluster.node;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterFile;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.Peer;

/** A member's call to its {@link WorkProcess}, with all else that passes between the two. They are of one build, so it has no version. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@SuppressWarnings("ArrayRecordComponent") // They are never changed or compared.
sealed interface ChildRequest {
    /** All that the member wants of its worker at present. It is repeated, so a new child needs nothing else. The reply is a {@link Standing}. */
    record Wishes(String catalogId, List<Peer> members, long pauseMillis, boolean drain, boolean leave)
            implements ChildRequest {}

    /** Searches the cluster's store. The reply is {@link Found}. */
    record Search(byte[] key) implements ChildRequest {}

    record Found(byte @Nullable [] value) {}

    /**
     * How the child's worker stands.
     *
     * @param leader the one that it hears
     * @param lastLeader that of its latest session, which has the number {@code session}
     * @param handsOver is true until it has begun to leave and is done with that
     */
    record Standing(
            @Nullable Peer leader,
            @Nullable Peer lastLeader,
            long session,
            @Nullable String misfit,
            boolean isDrained,
            boolean handsOver) {
        static final Standing NONE = new Standing(null, null, 0, null, false, false);
    }

    /** A packet that the member is to send, from the child that listens on this port of loopback. */
    record Post(int port, Peer to, byte[] packet) {}

    /** What a child reads from its standard input, where other users cannot see the secret. */
    record Setup(
            List<Peer> members,
            Credentials credentials,
            String catalogId,
            Peer self,
            String data,
            int threads,
            long memory,
            long retentionMillis,
            Peer parent) {
        static Setup of(NodeConfig config, String catalogId, Peer parent) {
            Duration retention = config.retention();
            return new Setup(
                    config.cluster().catalog(),
                    config.cluster().credentials(),
                    catalogId,
                    config.self(),
                    config.data().toString(),
                    config.threads(),
                    config.memoryBytes(),
                    retention == null ? 0 : retention.toMillis(),
                    parent);
        }

        NodeConfig toConfig() {
            Duration retention = retentionMillis == 0 ? null : Duration.ofMillis(retentionMillis);
            ClusterFile cluster = new ClusterFile(1, members, credentials).withCatalogId(catalogId);
            return new NodeConfig(cluster, self, parent.host(), Path.of(data), threads, memory, retention);
        }
    }
}
