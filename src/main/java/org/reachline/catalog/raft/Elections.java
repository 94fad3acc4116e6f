package org.reachline.catalog.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;

/**
 * Keeps a member's Ratis from standing for election. Ratis takes the members from the last such entry of its log,
 * however old, and if that names it alone, it wins without a call that the guard could refuse. Not thread-safe.
 */
final class Elections {
    private final ClientId client = ClientId.randomId();
    private final RaftServer.Division division;
    private volatile boolean paused;

    Elections(RaftServer.Division division) {
        this.division = division;
    }

    /** Starts no more elections. A server that its log does not name yet starts none anyway, and is not paused. */
    void pause() throws IOException {
        if (!paused) {
            paused = submit(LeaderElectionManagementRequest.newPause(
                    client, division.getId(), division.getGroup().getGroupId(), CallId.getAndIncrement()));
        }
    }

    /** Lets the member stand for terms after this one, once it has heard no leader for an election timeout. */
    void resume(long term) throws IOException {
        if (paused) {
            if (division.getInfo().getCurrentTerm() < term) {
                follow(term);
            }
            paused = !submit(LeaderElectionManagementRequest.newResume(
                    client, division.getId(), division.getGroup().getGroupId(), CallId.getAndIncrement()));
            // A follower turns candidate also while it is paused, and then never starts its election.
            if (division.getInfo().isCandidate()) {
                follow(division.getInfo().getCurrentTerm());
            }
        }
    }

    /** Ratis has no call for this, but follows on any request for its vote, also on one without a log that it refuses. */
    private void follow(long term) throws IOException {
        RequestVoteRequestProto.Builder request =
                RequestVoteRequestProto.newBuilder().setCandidateTerm(term);
        String self = division.getId().toString();
        request.setServerRequest(Votes.header(division, self, self));
        division.getRaftServer().requestVote(request.build());
    }

    private boolean submit(LeaderElectionManagementRequest request) throws IOException {
        try {
            return division.getRaftServer().leaderElectionManagement(request).isSuccess();
        } catch (ServerNotReadyException notAMemberYet) {
            return false;
        }
    }
}
