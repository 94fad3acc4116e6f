package org.reachline.catalog;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.disk.Snapshots;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * Finds out whether an earlier release has started an empty catalog beside members that are alive. Its command takes the
 * nodes of this release for dead. Such a copy must give way before it runs, since its first call would supersede theirs.
 */
final class MistakenRecovery {
    /** What a catalog holds that has no job. */
    private static final List<String> BOOKKEEPING = List.of("catalog/", "clock/", "nodes/");

    private MistakenRecovery() {}

    /** Returns the former members if they can go on or be recovered, and the copy holds no job. Blocks for a while. */
    static Optional<Group> survivorsOf(StoredCopy stored, Transport transport) throws IOException {
        Roster own = stored.roster();
        if (!own.presumed() || own.group().generation() == Group.FIRST_GENERATION) {
            return Optional.empty();
        }
        List<Peer> former = formerMembersIfEmpty(stored);
        // A busy member may miss one look.
        Census first = Census.take(transport, former);
        Census others = Census.take(transport, former).orFuller(first).asIfWiped(stored.self());
        // Other members of the recovery may hold jobs, so this must not help an old catalog to start beside them.
        boolean alone = Stream.concat(own.group().members().stream(), stored.listing().members().stream())
                .allMatch(node -> node.name().equals(stored.self().name())
                        || former.stream().map(Peer::name).anyMatch(node.name()::equals));
        // A sole member that holds no job has nothing to lose, even if the former members need a recovery to go on.
        boolean sole = alone && own.group().names().equals(List.of(stored.self().name()));
        return others.mostComplete()
                .filter(best -> own.group().isLaterThan(best.group()) && !best.wasOnlyFormed())
                .filter(best ->
                        best.roster().certificates().contains(stored.listing().certificate()))
                .filter(best -> sole
                        ? others.soundCopyThatReaches(best.group().generation(), best.last())
                                .isPresent()
                        : others.hasCopyThatReaches(best.group().generation(), best.last()))
                .filter(_ -> alone || others.leader().isPresent())
                .map(MemberStanding::group);
    }

    /** A copy that is damaged or cannot be read to its end may hide a job. Its run will deal with that. */
    private static List<Peer> formerMembersIfEmpty(StoredCopy stored) throws IOException {
        try {
            Snapshots snapshots = stored.copy().snapshots();
            // The log after a large snapshot may be large too, so it is not read then.
            if (snapshots.position().equals(Position.NONE)
                    || holdsJobs(snapshots.open().table())) {
                return List.of();
            }
            MemberStanding standing = stored.standing();
            Table table = stored.salvage();
            boolean whole = table.position().equals(standing.last())
                    && standing.acknowledged().index() <= standing.last().index();
            return whole && !holdsJobs(table) ? FormerMembers.in(table) : List.of();
        } catch (DamageException | ReadFailure _) {
            return List.of();
        }
    }

    private static boolean holdsJobs(Table table) {
        return table.sizes("").keySet().stream()
                .anyMatch(key -> BOOKKEEPING.stream().noneMatch(key::startsWith));
    }
}
