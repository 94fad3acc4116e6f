package org.reachline.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a new group when the members have no leader. A power cut, a sole member's start, a restore, an upgrade and a
 * recovery all take this path, so no group is ever resumed from disks that may be old. For one thread.
 *
 * <ol>
 *   <li><em>Close.</em> Every member stops its run, and pledges itself to the new group. One may be an {@link AbsentMember}.
 *   <li><em>Read.</em> Once all are closed, each tells what it holds. No copy can grow any more.
 *   <li><em>Start.</em> Those that are still pledged seed the group from the best copy.
 * </ol>
 *
 * <p>A founding goes ahead only if the best copy can be shown to hold every acknowledged write, or a recovery has accepted that it may not.
 * The other copies are imported afterwards. A broken founding is repeated.
 */
final class Founder {
    private static final Logger LOG = LoggerFactory.getLogger(Founder.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);
    private static final SecureRandom RANDOM = new SecureRandom();

    private static final String SEVERAL_CLUSTERS =
            "The members hold copies of different catalogs, and none shows that it is this cluster's. " + Claims.ADVICE;

    private record Candidate(Peer holder, Holding held) {
        CopySummary copy() {
            return held.copy();
        }
    }

    private final Transport transport;
    private final FoundingTimer timer;
    private final AbsentMember absent;
    private final PermitReader permits;
    private final Runnable stopClosedRun;
    private final Stopwatch sinceReport = Stopwatch.createStarted();

    private volatile boolean awaitsRecovery;
    private String objection = "";

    Founder(Transport transport, MemberTuning tuning, Runnable stopClosedRun) {
        this.transport = transport;
        this.stopClosedRun = stopClosedRun;
        timer = new FoundingTimer(tuning);
        absent = new AbsentMember(tuning);
        permits = new PermitReader(transport);
    }

    /** Is to be called in place of {@link #review} while there is a leader. */
    void rest() {
        awaitsRecovery = false;
        timer.reset();
        absent.reset();
        sinceReport.reset().start();
    }

    /** Tells whether the last founding found that only the operator can accept the members' disks. For any thread. */
    boolean awaitsRecovery() {
        return awaitsRecovery;
    }

    /** Founds a group if that is due, which blocks for a few seconds at most. */
    void review(Census census, MemberStanding own, Roster roster) {

        List<Peer> members = roster.group().members();
        int rank = Iterables.indexOf(members, member -> census.has(member, own::isOfSameNodeAs));
        List<Peer> silent = census.silent(Stream.concat(members.stream(), census.strangers(roster).stream())
                .toList());
        if (rank < 0 || own.listing().trustIn(roster) == Listing.Trust.FOREIGN) {
            report(
                    "This node holds a copy of the catalog, but is not one of its members "
                            + roster.group().names()
                            + " under this connection file, and has found no leader. If it is a backup that was restored, run 'catalog recover' and name this node");
        } else if (!silent.isEmpty()) {
            // The member may return with another disk.
            awaitsRecovery = false;
            reviewAbsence(census, own, roster, rank, silent);
        } else if (!new Claims(census, own.listing()).allow(roster)) {
            timer.hold();
            report(SEVERAL_CLUSTERS);
        } else if (timer.isDue(census, roster.group(), rank)) {
            absent.reset();
            found(roster, own.listing().certificate(), census);
        }
    }

    /** No run is closed unless the founding looks possible, since the silent member may yet return and go on with it. */
    private void reviewAbsence(Census census, MemberStanding own, Roster roster, int rank, List<Peer> silent) {
        if (!absent.isOverdue(census, roster, silent) || own.listing().trustIn(roster) != Listing.Trust.PROVEN) {
            timer.hold();
            objection = absent.isAwaited() ? ". Within a minute it tries to go on without that one" : "";
        } else if (timer.isDue(census, roster.group(), rank)) {
            List<Peer> present = presentMembers(roster, census);
            Map<Peer, CatalogRequest.Read.Reply> replies =
                    new CatalogRequest.Read(roster).sendToAll(transport, present, READ_TIMEOUT);
            if (replies.size() == present.size() && !heeds(permits.objection(roster, replies))) {
                found(roster, own.listing().certificate(), census);
                return;
            }
        }
        report(
                "This catalog member waits for a leader or for all members. No answer from: "
                        + silent.stream().map(Peer::name).distinct().toList()
                        + objection
                        + ". If they run another release, stop all nodes and start them with one. If they are gone for good, run 'catalog recover'");
    }

    /** Keeps an objection to going on without a member for the next report, and tells whether there is one. */
    private boolean heeds(Optional<String> latest) {
        objection = latest.map(cause -> ". It cannot go on without that one, since " + cause)
                .orElse("");
        return latest.isPresent();
    }

    private static List<Peer> presentMembers(Roster roster, Census census) {
        return roster.group().members().stream()
                .map(Group::addressOf)
                .filter(member -> census.of(member).isPresent())
                .toList();
    }

    /** The catalog takes on the connection file's certificate only with the last round. */
    private void found(Roster roster, String certificate, Census census) {
        long group = RANDOM.nextLong() | 1;
        List<Peer> members = presentMembers(roster, census);
        if (new CatalogRequest.Close(group, roster)
                        .sendToAll(transport, members, Census.TIMEOUT)
                        .size()
                < members.size()) {
            return;
        }
        stopClosedRun.run();
        Map<String, String> failures = new ConcurrentSkipListMap<>();
        Map<Peer, CatalogRequest.Read.Reply> replies = new CatalogRequest.Read(roster)
                .sendToAll(
                        transport,
                        census.answers().keySet(),
                        READ_TIMEOUT,
                        (node, failure) -> failures.put(node.name(), String.valueOf(failure.getMessage())));
        if (!members.stream().map(replies::get).allMatch(reply -> reply != null && reply.pledge() == group)) {
            if (!failures.isEmpty()) {
                report("This catalog member waits for others to read their copies: " + failures);
            }
            return;
        }
        List<Holding> all = replies.values().stream()
                .flatMap(reply -> reply.copies().stream())
                .toList();
        List<Holding> credible = Holding.credible(all, roster);

        List<Candidate> candidates = replies.entrySet().stream()
                .flatMap(reply -> reply.getValue().copies().stream()
                        .filter(credible::contains)
                        .map(held -> new Candidate(reply.getKey(), held)))
                .toList();
        // A member's copy whose label cannot be read may well be its own, so only the operator may pass over its
        // writes.
        Stream<CopySummary> unclear = members.stream()
                .flatMap(member -> requireNonNull(replies.get(member)).copies().stream())
                .filter(held -> held.madeUnder() == null && !credible.contains(held))
                .map(held ->
                        CopySummary.unusable(held.copy().group(), held.copy().acknowledged()));
        List<CopySummary> copies =
                Stream.concat(candidates.stream().map(Candidate::copy), unclear).toList();
        Optional<CopySummary> best = CopySummary.bestOf(copies, roster.recoveredUpTo());
        if (best.isEmpty()) {
            LOG.debug("The copies are {}", candidates);
            report(
                    "No copy of the catalog is left that can be read, or all have lost acknowledged writes. Mend the disks, or run 'catalog recover'");
            return;
        }
        Candidate source = candidates.stream()
                .filter(each -> each.copy().equals(best.get()))
                .findFirst()
                .orElseThrow();
        if (Claims.dispute(source.held(), currentCopies(census, replies))) {
            report(SEVERAL_CLUSTERS);
            return;
        }
        boolean lacksMember = members.size() < roster.group().members().size();
        if (lacksMember && !isProvenWhole(source, roster, Maps.filterKeys(replies, members::contains))) {
            return;
        }
        awaitsRecovery = !lacksMember && mayLackWrites(source.held(), roster, replies);
        if (awaitsRecovery) {
            report(
                    "The catalog may lack its last jobs, since most members have an empty, copied or restored folder. Put their own disks back, or run 'catalog recover' to go on from these");
            return;
        }
        Peer holder = source.holder();
        long serial = Math.max(roster.edition().number(), roster.recoveredUpTo()) + 1;
        // No choice between copies goes by this date. It spares the workers a wait for a term above that of a lost
        // history.
        long term = Instant.now().getEpochSecond();
        for (CopySummary copy : Lists.transform(all, Holding::copy)) {
            serial = Math.max(serial, copy.group().serial() + 1);
            term = Longs.max(term, copy.last().term() + 1, copy.acknowledged().term() + 1);
        }
        if (lacksMember) {
            OptionalLong reserved = permits.reserveSerial(roster, holder, best.get(), serial);
            if (reserved.isEmpty()) {
                return;
            }
            serial = reserved.getAsLong();
        }
        if (roster.lineage().awaitsFirstStart()) {
            permits.dismissWitnesses(roster, holder, best.get());
        }
        LOG.info(
                "Starting the catalog from {}'s copy, with the members {}",
                holder.name(),
                roster.group().names());
        boolean gap = HistoryGaps.followsFrom(best.get(), roster, replies);
        if (gap) {
            LOG.warn(
                    "The catalog was recovered, restored or copied, and may lack its last writes. All tokens have ended");
        }
        GroupId id = new GroupId(serial, group);
        // The absent member may hold a later list, of a change that nothing was acknowledged under. This one outranks
        // it.
        Roster list = lacksMember ? roster.changedTo(roster.group(), id, Position.NONE) : roster;
        var _ = new CatalogRequest.Start(id, list.knownBy(Set.of(certificate)), term, holder, best.get(), gap)
                .sendToAll(transport, members, Census.TIMEOUT);
    }

    /** Tells whether a source has every acknowledged write, though one member has not replied. The others are closed. */
    private boolean isProvenWhole(Candidate source, Roster roster, Map<Peer, CatalogRequest.Read.Reply> replies) {
        boolean isBest = replies.values().stream()
                .flatMap(reply -> reply.copies().stream())
                .allMatch(held -> CopySummary.PREFERENCE.compare(held.copy(), source.copy()) <= 0);
        return isBest
                && !HistoryGaps.followsFrom(source.copy(), roster, replies)
                && !heeds(permits.objection(roster, replies));
    }

    /**
     * An acknowledged write lies on a majority. So it has reached the source, unless all of those members have lost their disks, or the source
     * is from before the last recovery.
     */
    private static boolean mayLackWrites(Holding source, Roster roster, Map<Peer, CatalogRequest.Read.Reply> replies) {
        boolean isFirstSeed =
                source.copy().wasNeverUsed() && !source.copy().group().equals(GroupId.NONE);
        Predicate<Peer> mayHaveLostWrites = member -> {
            CatalogRequest.Read.Reply reply = requireNonNull(replies.get(Group.addressOf(member)));
            return !reply.isOriginal() && !(isFirstSeed && isAsFormed(reply));
        };
        return roster.lineage().hasServed()
                && (source.isOfOtherCatalogThan(roster) || roster.group().hasMajority(mayHaveLostWrites));
    }

    /** Tells whether a member holds just what {@code cluster form} wrote, as one does that a broken first founding did not reach. */
    private static boolean isAsFormed(CatalogRequest.Read.Reply reply) {
        return !reply.copies().isEmpty()
                && reply.copies().stream()
                        .map(Holding::copy)
                        .allMatch(copy -> copy.condition() == CopySummary.Condition.READ
                                && copy.group().equals(GroupId.NONE)
                                && copy.wasNeverUsed());
    }

    /** A copy that its node has set aside may be of any age. */
    private static List<Holding> currentCopies(Census census, Map<Peer, CatalogRequest.Read.Reply> replies) {
        return replies.entrySet().stream()
                .filter(reply -> census.has(reply.getKey(), MemberStanding::holdsCopy))
                .flatMap(reply -> reply.getValue().copies().stream().limit(1))
                .toList();
    }

    private void report(String obstacle) {
        if (sinceReport.elapsed().compareTo(REPORT_EVERY) >= 0) {
            sinceReport.reset().start();
            LOG.warn(obstacle);
        }
    }
}
