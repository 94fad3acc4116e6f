package org.reachline.catalog.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.time.Duration;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Position;
import org.reachline.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops Ratis's server on a member's copy, and tells a damaged copy from a passing trouble. */
final class RaftServers {
    private static final Logger LOG = LoggerFactory.getLogger(RaftServers.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private RaftServers() {}

    /** Builds a server that does nothing until it is started. */
    static RaftServer build(Peer self, Copy copy, Group group, Tuning tuning, TableMachine machine, RaftLinks links)
            throws IOException {
        if (group.members().size() == 1 && machine.snapshotPosition().equals(Position.NONE)) {
            throw new DamageException("the snapshot in " + copy.folder() + " is missing");
        }
        RaftGroupId groupId = RaftTypes.groupId(group.generation());
        // Ratis's own list of members has no checksum. The group file stands in for it, unless the log has a later one.
        Files.deleteIfExists(copy.log()
                .resolve(groupId.getUuid().toString())
                .resolve("current")
                .resolve("raft-meta.conf"));
        return RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(self.name()))
                .setGroup(RaftGroup.valueOf(groupId, RaftTypes.peers(group.with(self))))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RaftSettings.of(copy, group, tuning))
                .setParameters(TransportRpcType.parameters(links))
                .setStateMachine(machine)
                .build();
    }

    /** Starts a server, or closes it and throws. */
    static void start(RaftServer.Division division, Copy copy) throws IOException {
        try {
            division.getRaftServer().start();
            TermIndex last = division.getRaftLog().getLastEntryTermIndex();
            checkState(
                    last == null || last.getTerm() <= division.getInfo().getCurrentTerm(), "the stored term is wrong");
        } catch (IOException | RuntimeException e) {
            close(division);
            if (Throwables.getCausalChain(e).stream()
                    .anyMatch(cause -> cause instanceof OverlappingFileLockException || cause instanceof Error)) {
                throw new IOException(e);
            }
            // Ratis reports damage with exceptions of any kind, so a failure counts as damage if the disk itself works.
            copy.probe(RaftSettings.DISK_HEADROOM_BYTES);
            throw new DamageException("the log in " + copy.log() + " cannot be read: " + Throwables.getRootCause(e), e);
        }
    }

    /** Closes a server. Ratis waits without a limit for entries to be applied, which a failed log can prevent. */
    static void close(RaftServer.Division division) {
        Thread closer = Thread.ofPlatform().daemon().name("catalog-close").start(() -> {
            division.close();
            try {
                division.getRaftServer().close();
            } catch (IOException e) {
                LOG.warn("The catalog's log did not close", e);
            }
        });
        Uninterruptibles.joinUninterruptibly(closer, CLOSE_TIMEOUT);
        closer.interrupt();
    }
}
