package org.reachline.catalog.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** The plug-in through which Ratis, given this class's name, finds its {@link RaftLinks}. */
public final class TransportRpcType implements RpcType {
    private static final String LINKS = "links";

    static Parameters parameters(RaftLinks links) {
        Parameters parameters = new Parameters();
        parameters.put(LINKS, links, RaftLinks.class);
        return parameters;
    }

    @Override
    public String name() {
        return getClass().getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        RaftLinks links = parameters.getNonNull(LINKS, RaftLinks.class);
        return new ServerFactory() {
            @Override
            public RpcType getRpcType() {
                return TransportRpcType.this;
            }

            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                return links;
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
                links.noteFollower(leader, follower);
                return LogAppender.newLogAppenderDefault(server, leader, follower);
            }
        };
    }
}
