package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.RestartPermit;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** Holds a committed write back until it has the copies that the table's {@link RestartPermit} demands. For the one thread that writes in a lead. */
record PermitQuorum(Transport transport, Replica replica, String catalogId, Duration patience) {
    /** A member that is well needs hardly longer than the majority, and then no witness has to write. */
    private static final Duration WAIT_FOR_MEMBERS = Duration.ofMillis(20);

    private static final Duration REPEAT = Duration.ofMillis(500);

    /** Blocks until all that this member has applied is on enough nodes. Throws if the term ends first, or the patience. */
    void await(long term) throws IOException, InterruptedException {
        Optional<RestartPermit> permit =
                RestartPermit.of(replica.read(table -> table.get(RestartPermit.KEY)), catalogId);
        if (permit.isPresent()) {
            await(permit.get(), replica.reach(), term);
        }
    }

    private void await(RestartPermit permit, Reach reach, long term) throws IOException, InterruptedException {
        AtomicBoolean attested = new AtomicBoolean();
        Stopwatch time = Stopwatch.createStarted();
        boolean hearsEnough = permit.isMetBy(namesOf(permit, member -> replica.hears(member.name())), false);
        Duration askAt = hearsEnough ? WAIT_FOR_MEMBERS : Duration.ZERO;
        Predicate<Peer> hasSynced =
                member -> replica.hasSyncedOn(member, reach.position().index());
        while (!permit.isMetBy(namesOf(permit, hasSynced), attested.get())) {
            if (!leads(term) || time.elapsed().compareTo(patience) > 0) {
                throw new IOException("a write needs %d of the members %s, or one fewer and one of the witnesses %s"
                        .formatted(
                                RestartPermit.copiesFor(permit.members()),
                                permit.members().names(),
                                permit.witnesses().stream().map(Peer::name).toList()));
            }
            if (time.elapsed().compareTo(askAt) >= 0) {
                askAt = time.elapsed().multipliedBy(2).plus(REPEAT);
                for (Peer witness : permit.witnesses()) {
                    var _ = permit.attesting(reach)
                            .send(transport, witness, patience)
                            .thenRun(() -> attested.set(true));
                }
            }
            Thread.sleep(1);
        }
    }

    private static Set<String> namesOf(RestartPermit permit, Predicate<Peer> wanted) {
        return permit.members().members().stream()
                .filter(wanted)
                .map(Peer::name)
                .collect(Collectors.toSet());
    }

    private boolean leads(long term) {
        return replica.leadingTerm().equals(OptionalLong.of(term));
    }
}
