package org.reachline.catalog.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops Ratis's server on a member's copy. */
final class RaftServers {
    private static final Logger LOG = LoggerFactory.getLogger(RaftServers.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private RaftServers() {}

    /** Builds a server that does nothing until it is started.  */
    static RaftServer build(
            Peer self,
            Copy copy,
            Admission admission,
            MemberTuning tuning,
            TableMachine machine,
            RaftLinks links,
            Consumer<String> onFailure)
            throws IOException {

        RaftGroupId groupId = RaftTypes.groupId(admission.group());
        Path files = files(copy, admission.group());
        Position end = LogRenewal.renew(files, machine.snapshotPosition(), machine.watermark());
        MetaFiles.renew(
                files,
                self.name(),
                Math.max(end.term(), admission.guard().floor().term()));
        return RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(self.name()))
                .setGroup(RaftGroup.valueOf(groupId, RaftTypes.peers(admission.members())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RaftSettings.of(copy, admission.group(), tuning))
                .setParameters(TransportRpcType.parameters(links))
                .setStateMachine(machine)
                .setThreadGroup(new ThreadGroup("catalog") {
                    @Override
                    public void uncaughtException(Thread thread, Throwable error) {
                        onFailure.accept(thread.getName() + " has died of " + error);
                    }
                })
                .build();
    }

    /** Returns the folder in which Ratis keeps its files. */
    static Path files(Copy copy, GroupId group) {
        return copy.log(group).resolve("current");
    }

    /** Starts a server whose elections wait for its membership, or closes it and throws. */
    static void start(RaftServer.Division division, Membership membership) throws IOException {
        try {
            synchronized (division) { // Ratis starts an election under this lock.
                division.getRaftServer().start();
                CloseWatch.start(division);
                membership.review();
            }
        } catch (IOException | RuntimeException e) {
            close(division);
            throw new IOException("its log does not open: " + Throwables.getRootCause(e), e);
        }
    }

    /** Closes a server. Ratis waits without a limit for entries to be applied, which a failed log can prevent. */
    static void close(RaftServer.Division division) {
        CountDownLatch closed = new CountDownLatch(1);
        Thread closer = Thread.ofPlatform().daemon().name("catalog-close").unstarted(() -> {
            division.close();
            try {
                division.getRaftServer().close();
            } catch (IOException e) {
                LOG.warn("The catalog's log did not close", e);
            }
            closed.countDown();
        });
        ThreadStarter.start(closer);
        var _ = Uninterruptibles.awaitUninterruptibly(closed, CLOSE_TIMEOUT);
        closer.interrupt();
    }
}
