package org.reachline.catalog.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a member stand for election as soon as the others may vote, if the leader's process is gone. Ratis sleeps for a whole
 * timeout between two looks, and so takes up to three times as long. A leader that is only busy is left to Ratis. Thread-safe.
 *
 * <p>This changes only when an election starts. The trial vote that Ratis then skips is held here, and all votes pass the guard.
 */
final class LeaderWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);

    private final RaftServer.Division division;
    private final RaftLinks links;
    private final Duration timeout;
    private final AtomicBoolean canvassing = new AtomicBoolean();
    private volatile long heardNanos = System.nanoTime();

    LeaderWatch(RaftServer.Division division, RaftLinks links, Duration electionTimeout) {
        this.division = division;
        this.links = links;
        timeout = electionTimeout;
    }

    /** Notes a call of the leader, or of a candidate that this member gives way to. */
    void heard() {
        heardNanos = System.nanoTime();
    }

    /** Does not block. */
    void review(Peer leader, List<Peer> members) {
        if (isLeaderSilent() && canvassing.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    stand(leader, members);
                } catch (IOException | IllegalStateException e) {
                    LOG.debug("Could not stand for election early", e);
                } finally {
                    canvassing.set(false);
                }
            });
        }
    }

    private boolean isLeaderSilent() {
        return division.getInfo().isFollower() && System.nanoTime() - heardNanos > timeout.toNanos();
    }

    private void stand(Peer leader, List<Peer> members) throws IOException {
        String self = division.getId().toString();
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        if (last == null || trialVote(self, leader.name(), last).isPresent()) {
            return;
        }
        int needed = members.size() / 2;
        long votes = members.stream()
                .map(Peer::name)
                .filter(voter -> !voter.equals(self)
                        && !voter.equals(leader.name())
                        && trialVote(self, voter, last).orElse(false))
                .limit(needed)
                .count();
        if (votes == needed && isLeaderSilent()) {
            LOG.info("The leader {} is gone, and this member stands for election", leader.name());
            // Ratis takes this call only from its leader.
            division.getRaftServer()
                    .startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                            .setServerRequest(Votes.header(division, leader.name(), self))
                            .setLeaderLastEntry(last.toProto())
                            .build());
        }
    }

    /** Returns nothing if the member cannot be reached. For one that is only silent, that takes longer than Ratis waits. */
    private Optional<Boolean> trialVote(String self, String voter, TermIndex last) {
        try {
            return Optional.of(links.requestVote(RequestVoteRequestProto.newBuilder()
                            .setServerRequest(Votes.header(division, self, voter))
                            .setPreVote(true)
                            .setCandidateTerm(division.getInfo().getCurrentTerm())
                            .setCandidateLastEntry(last.toProto())
                            .build())
                    .getServerReply()
                    .getSuccess());
        } catch (IOException unreachable) {
            return Optional.empty();
        }
    }
}
