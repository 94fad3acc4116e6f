package org.reachline.catalog;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.reachline.catalog.leftover.RemotePagedTable;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.RestartPermit;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** Reads the {@link RestartPermit} in a copy that no group runs on, and deals with its witnesses. Calls block. */
record PermitReader(Transport transport) {
    private static final Duration RESERVE_TIMEOUT = Duration.ofSeconds(10);

    /**
     * Returns why the members that have replied may lack an acknowledged write. Once they are closed, the lack of an objection proves that their
     * best copy has all.
     */
    Optional<String> objection(Roster roster, Map<Peer, CatalogRequest.Read.Reply> replies) {
        if (replies.values().stream().anyMatch(reply -> reply.copies().stream().noneMatch(PermitReader::isSound))) {
            return Optional.of("not all others have their own, sound disks");
        }
        return replies.entrySet().stream()
                .flatMap(reply -> reply.getValue().copies().stream()
                        .map(Holding::copy)
                        .filter(copy -> copy.condition() == CopySummary.Condition.READ)
                        .map(copy -> Map.entry(reply.getKey(), copy)))
                .max(Map.Entry.comparingByValue(CopySummary.PREFERENCE))
                .map(best -> objection(roster, best.getKey(), best.getValue()))
                .orElse(Optional.of("no other's copy can be read"));
    }

    /** Returns why a copy may lack an acknowledged write, although it is the best of all members but one. */
    private Optional<String> objection(Roster roster, Peer holder, CopySummary copy) {
        Optional<RestartPermit> permit;
        try {
            permit = permitIn(roster, holder, copy);
        } catch (IOException e) {
            return Optional.of("the copy of %s cannot be read: %s".formatted(holder.name(), e.getMessage()));
        }
        if (permit.isEmpty()) {
            return Optional.of("no worker on another machine is a witness of the last writes");
        }
        List<Peer> witnesses = permit.get().witnesses();
        Map<Peer, Reach> attested = permit.get().attesting(Reach.NONE).sendToAll(transport, witnesses, Census.TIMEOUT);
        return witnesses.stream()
                .flatMap(witness -> !attested.containsKey(witness)
                        ? Stream.of("the witness %s is silent too, or has lost its disk, or knows of a recovery"
                                .formatted(witness.name()))
                        : copy.reaches(attested.get(witness))
                                ? Stream.empty()
                                : Stream.of("the witness %s knows of later writes".formatted(witness.name())))
                .findFirst();
    }

    /**
     * Returns a serial for the new group, unless a witness is silent. A group that acknowledged nothing may have been only on the absent member and on
     * disks that have gone back. Its copy must not outrank the new group's, so the serial leaps, and the witnesses know of every earlier leap.
     */
    OptionalLong reserveSerial(Roster roster, Peer holder, CopySummary source, long seen) {
        try {
            RestartPermit permit =
                    permitIn(roster, holder, source).orElseThrow(() -> new IOException("it has no permit"));
            Map<Peer, Long> reserved = new CatalogRequest.Reserve(permit.number(), seen)
                    .sendToAll(transport, permit.witnesses(), RESERVE_TIMEOUT);
            return reserved.size() < permit.witnesses().size()
                    ? OptionalLong.empty()
                    : OptionalLong.of(reserved.values().stream().reduce(seen + GroupId.LEAP, Math::max));
        } catch (IOException e) {
            return OptionalLong.empty();
        }
    }

    /**
     * Has the witnesses of a catalog that a recovery replaces drop their notes, and tells them of the new catalog. Otherwise the members that were
     * down could start without the one that was recovered, and deny its jobs. One witness is enough, and silent ones are passed over.
     */
    void dismissWitnesses(Roster recovered, Peer holder, CopySummary source) {
        Optional<byte[]> stored;
        try {
            stored = storedIn(holder, source);
        } catch (IOException _) {
            // Nobody can seed a group from this copy either, so the founding is repeated.
            return;
        }
        List<Peer> witnesses = stored.map(RestartPermit::read).stream()
                .filter(permit -> !permit.catalogId().equals(recovered.lineage().id()))
                .flatMap(permit -> permit.witnesses().stream())
                .toList();
        var _ = new CatalogRequest.Look(recovered).sendToAll(transport, witnesses, Census.TIMEOUT);
        var _ = new CatalogRequest.Enrol(0, Reach.NONE).sendToAll(transport, witnesses, Census.TIMEOUT);
    }

    private Optional<RestartPermit> permitIn(Roster roster, Peer holder, CopySummary copy) throws IOException {
        return RestartPermit.of(storedIn(holder, copy), roster.lineage().id())
                .filter(found -> found.allowsFoundingOf(roster.group()));
    }

    private Optional<byte[]> storedIn(Peer holder, CopySummary copy) throws IOException {
        return RemotePagedTable.ofCopy(transport, holder, copy.digest()).readIfWhole(RestartPermit.KEY);
    }

    /** A copy that a group still runs on is judged once it is closed. */
    private static boolean isSound(Holding held) {
        return held.vouched() || held.copy().condition() == CopySummary.Condition.RUNNING;
    }
}
