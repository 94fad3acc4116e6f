package org.reachline.catalog.raft;

import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.reachline.catalog.guard.Floor;

/** Applies the guard's floor to requests for votes, the same way for the candidate and the voter. */
final class Votes {
    private Votes() {}

    static boolean allowed(Floor floor, RequestVoteRequestProto request) {
        // A trial vote names the candidate's present term, and is for the next.
        long electionTerm = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
        return floor.allowsVote(electionTerm, RaftTypes.position(request.getCandidateLastEntry()));
    }

    /** Addresses a call about an election that Ratis does not make itself. */
    static RaftRpcRequestProto header(RaftServer.Division division, String from, String to) {
        RaftRpcRequestProto.Builder header = RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftPeerId.valueOf(from).toByteString())
                .setReplyId(RaftPeerId.valueOf(to).toByteString());
        header.getRaftGroupIdBuilder().setId(division.getGroup().getGroupId().toByteString());
        return header.build();
    }

    static RequestVoteReplyProto grant(RequestVoteRequestProto request) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(refusal(request.getServerRequest()).toBuilder().setSuccess(true))
                .setTerm(request.getCandidateTerm())
                .build();
    }

    /** Names the floor's term, so that a candidate from an earlier one moves on. */
    static RequestVoteReplyProto refusal(Floor floor, RequestVoteRequestProto request) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(refusal(request.getServerRequest()))
                .setTerm(floor.term())
                .build();
    }

    static RaftRpcReplyProto refusal(RaftRpcRequestProto request) {
        return RaftRpcReplyProto.newBuilder()
                .setRequestorId(request.getRequestorId())
                .setReplyId(request.getReplyId())
                .setRaftGroupId(request.getRaftGroupId())
                .setCallId(request.getCallId())
                .setSuccess(false)
                .build();
    }
}
