package org.reachline.cluster.worker;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Heartbeats;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Protocols;
import org.reachline.cluster.protocol.Report;
import org.reachline.platform.transport.Peer;

/**
 * What a worker says to the catalog's members outside a session. One thread uses it.
 *
 * <p>While it has a leader it keeps a link to every member open, so that a change of leader needs no handshake. While
 * it has none it asks one member after another, ever more slowly: a new leader calls those who wait.
 */
final class MemberLinks {
    /** Each member is greeted this often, which keeps the link and the network's path to it in use. */
    private static final long STANDBY_MILLIS = 15_000;

    private static final long FIRST_PAUSE_MILLIS = 300;
    private static final long LONGEST_PAUSE_MILLIS = 1_500;

    private final Report.Hello self;
    private final ClusterEnvironment environment;
    private final List<Peer> firstMembers;
    private final Set<Peer> followed = new HashSet<>();
    private volatile List<Peer> members;
    private String catalogId = "";
    private int turn;
    private int seeks;
    private long seekAtMillis = Long.MIN_VALUE;
    private long greetAtMillis = Long.MIN_VALUE;
    private @Nullable Peer referred;
    private long followAtMillis = Long.MIN_VALUE;

    /** The first turn differs between nodes, so that they do not all ask the same member. */
    MemberLinks(Report.Hello self, List<Peer> members, int firstTurn, ClusterEnvironment environment) {
        this.self = self;
        this.environment = environment;
        this.firstMembers = List.copyOf(members);
        this.members = firstMembers;
        this.turn = firstTurn;
    }

    /** A leader whose part of the catalog has just closed names no members. */
    void learn(List<Peer> current) {
        if (!current.isEmpty()) {
            members = current;
            add(firstMembers);
        }
    }

    void add(List<Peer> more) {
        members = Stream.concat(members.stream(), more.stream()).distinct().toList();
    }

    /** Any thread may ask. */
    List<Peer> known() {
        return members;
    }

    void seekIn(String catalog) {
        catalogId = catalog;
    }

    void refer(Peer leader) {
        referred = leader;
    }

    /** Forgets the search that a new session has ended. */
    void found() {
        referred = null;
        seeks = 0;
    }

    /** Sends what is due. Referrals to one member are followed at a limited rate, since two may refer to each other. A new leader's call is followed at once. */
    void flush(long session, boolean hearsLeader, Heartbeats pace) {
        long nowMillis = environment.nowMillis();
        if (nowMillis >= followAtMillis) {
            followed.clear();
        }
        if (referred != null && followed.add(referred)) {
            followAtMillis = nowMillis + pauseMillis(pace);
            seek(referred, session, pace);
            referred = null;
        } else if (!hearsLeader && nowMillis >= seekAtMillis) {
            seek(nextMember(), session, pace);
            seeks++;
        } else if (hearsLeader && nowMillis >= greetAtMillis) {
            greetAtMillis = nowMillis + STANDBY_MILLIS / members.size();
            environment.send(nextMember(), new Packet.Standby(self.peer().name()));
        }
    }

    private void seek(Peer member, long session, Heartbeats pace) {
        seekAtMillis = environment.nowMillis() + pauseMillis(pace);
        environment.send(member, new Packet.Seek(self.peer(), Protocols.VERSION, catalogId, session));
    }

    /** Grows with each round of the members. */
    private long pauseMillis(Heartbeats pace) {
        return Math.min(LONGEST_PAUSE_MILLIS, FIRST_PAUSE_MILLIS * (1L + seeks / members.size()) + pace.slackMillis());
    }

    private Peer nextMember() {
        return members.get(Math.floorMod(turn++, members.size()));
    }
}
