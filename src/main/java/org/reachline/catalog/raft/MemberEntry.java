package org.reachline.catalog.raft;

import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.util.ProtoUtils;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Position;

/**
 * An entry of the log that names the members. Each change writes two, and each new leader one that changes nothing.
 *
 * @param members includes one that is being added or removed
 * @param before the members that the first entry of a change starts from; in any other entry, the same members
 */
record MemberEntry(Position position, Group members, Group before) {
    static MemberEntry of(long generation, Position position, RaftConfigurationProto entry) {
        List<RaftPeer> old = ProtoUtils.toRaftPeers(entry.getOldPeersList());
        List<RaftPeer> all = new ArrayList<>(ProtoUtils.toRaftPeers(entry.getPeersList()));
        all.addAll(old);
        Group members = RaftTypes.group(generation, all);
        return new MemberEntry(position, members, old.isEmpty() ? members : RaftTypes.group(generation, old));
    }
}
