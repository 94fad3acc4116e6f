package org.reachline.catalog.raft;

import com.google.common.net.HostAndPort;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.transport.Peer;

/** Translates between the catalog's values and Ratis's. */
final class RaftTypes {
    private RaftTypes() {}

    /** Ratis reads none of a peer's addresses here, and carries the machine in a spare one. */
    static List<RaftPeer> peers(Group group) {
        return group.members().stream()
                .map(member -> RaftPeer.newBuilder()
                        .setId(member.name())
                        .setAddress(HostAndPort.fromParts(member.host(), member.port())
                                .toString())
                        .setAdminAddress(member.machine())
                        .build())
                .toList();
    }

    static Group group(Collection<RaftPeer> peers) {
        return new Group(peers.stream().map(RaftTypes::peer).distinct().toList());
    }

    static RaftGroupId groupId(GroupId group) {
        return RaftGroupId.valueOf(group.asUuid());
    }

    static Position position(TermIndexProto entry) {
        return new Position(entry.getTerm(), entry.getIndex());
    }

    static TermIndex termIndex(Position position) {
        return TermIndex.valueOf(position.term(), position.index());
    }

    private static Peer peer(RaftPeer peer) {
        HostAndPort address = HostAndPort.fromString(peer.getAddress());
        return new Peer(peer.getId().toString(), address.getHost(), address.getPort(), peer.getAdminAddress());
    }
}
