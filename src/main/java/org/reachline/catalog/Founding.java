package org.reachline.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to start a new group on the members that answer. A power cut, a sole member's start, a restore, an upgrade and a recovery all take
 * this path, so no group is ever resumed from disks that may be old. It blocks.
 *
 * <ol>
 *   <li><em>Close.</em> Each member stops its run for good, and pledges itself to the new group.
 *   <li><em>Read.</em> Once all are closed, each tells what it holds. No copy can grow any more.
 *   <li><em>Reserve.</em> If another node may hold a later list of members, the group needs a list that outranks it. A majority first stores that
 *       list's serial, so that all later foundings know of it, however this one ends.
 *   <li><em>Start.</em> Those that are still pledged seed the group from the best copy. Each seed has the list in its label.
 * </ol>
 *
 * <p>It goes ahead only if the best copy can be shown to hold every acknowledged write, or a recovery has accepted that it may not. The other copies
 * are imported afterwards. A {@link Founder} makes an attempt only with all members, since any minority may be older images of whole disks. A
 * {@link RestartCommand} has the operator's word that none is, and so needs only a majority.
 *
 * @param certificate the digest of the connection file's, which the catalog takes on only with the last round
 * @param readTimeout how long a member may take to read its copy
 */
record Founding(Transport transport, Roster roster, String certificate, Census census, Duration readTimeout) {
    private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
    private static final Duration RESERVE_TIMEOUT = Duration.ofSeconds(30);
    private static final long FIRST_SERIAL = 1;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** How an attempt has ended. The cause may be empty if it was only overtaken by another. */
    record Outcome(Kind kind, String cause) {
        enum Kind {
            STARTED,
            /** A further attempt may work. */
            BROKEN,
            /** The disks must be mended. */
            REFUSED,
            /** Only a recovery can accept the disks. */
            MAY_LACK_WRITES
        }
    }

    private record Candidate(Peer holder, Holding held) {
        CopySummary copy() {
            return held.copy();
        }
    }

    /** The action is run once all members are closed. */
    Outcome attempt(Runnable afterClosing) {
        long group = RANDOM.nextLong() | 1;
        List<Peer> members = presentMembers();
        Map<String, String> failures = new ConcurrentSkipListMap<>();
        if (new CatalogRequest.Close(group, roster)
                        .sendToAll(transport, members, Census.TIMEOUT)
                        .size()
                < members.size()) {
            return new Outcome(Outcome.Kind.BROKEN, "");
        }
        afterClosing.run();
        Map<Peer, CatalogRequest.Read.Reply> replies = new CatalogRequest.Read(roster)
                .sendToAll(
                        transport,
                        census.answers().keySet(),
                        readTimeout,
                        (node, failure) -> failures.put(node.name(), String.valueOf(failure.getMessage())));
        if (!members.stream().map(replies::get).allMatch(reply -> reply != null && reply.pledge() == group)) {
            return new Outcome(
                    Outcome.Kind.BROKEN,
                    failures.isEmpty() ? "" : "The catalog waits for others to read their copies: " + failures);
        }
        Candidate source = bestIn(replies).orElse(null);
        if (source == null) {
            return new Outcome(
                    Outcome.Kind.REFUSED,
                    "No copy of the catalog is left that can be read, or all have lost acknowledged writes. Mend the disks, or run 'catalog recover'");
        }
        if (Claims.dispute(source.held(), currentCopies(replies))) {
            return new Outcome(Outcome.Kind.REFUSED, Claims.SEVERAL_CLUSTERS);
        }
        if (lacksMember() && !isWholeUnlessRestored(source.held(), replies)) {
            return new Outcome(
                    Outcome.Kind.MAY_LACK_WRITES,
                    "The members that answer may lack its last jobs, since a folder is damaged, new or out of date. Start more members, or run 'catalog recover' without the option");
        }
        if (!lacksMember() && mayLackWrites(source.held(), replies)) {
            return new Outcome(
                    Outcome.Kind.MAY_LACK_WRITES,
                    "The catalog may lack its last jobs, since most members have an empty, copied or restored folder, or a log with a broken end. Put their own disks back, or run 'catalog recover' to go on from these");
        }
        return start(group, source, replies);
    }

    /**
     * Tells whether a member still has all that it has acknowledged, unless an image of its whole disk was put back.
     *
     * @param sourceSerial that of the best copy's group. A later seed is passed over as a source, and may stand where the member's disk was lost.
     */
    static boolean hasItsOwnCopy(CatalogRequest.Read.Reply member, long sourceSerial) {
        // It may have begun to catch up in a later group.
        return member.copies().stream()
                .filter(own -> own.vouched() && !own.copy().ragged())
                .map(own -> own.copy().group().serial())
                .filter(serial -> serial <= sourceSerial)
                .anyMatch(serial -> member.copies().stream()
                        .map(Holding::copy)
                        .allMatch(copy -> (copy.intact() && !copy.ragged())
                                || copy.group().serial() <= serial));
    }

    private Optional<Candidate> bestIn(Map<Peer, CatalogRequest.Read.Reply> replies) {
        List<Holding> credible = Holding.credible(holdingsIn(replies), roster);
        List<Candidate> candidates = replies.entrySet().stream()
                .flatMap(reply -> reply.getValue().copies().stream()
                        .filter(credible::contains)
                        .map(held -> new Candidate(reply.getKey(), held)))
                .toList();
        LOG.debug("The copies are {}", candidates);
        // A member's copy whose label cannot be read may well be its own, so only the operator may pass over its
        // writes.
        Stream<CopySummary> unclear = presentMembers().stream()
                .flatMap(member -> requireNonNull(replies.get(member)).copies().stream())
                .filter(held -> held.madeUnder() == null && !credible.contains(held))
                .map(held ->
                        CopySummary.unusable(held.copy().group(), held.copy().acknowledged()));
        List<CopySummary> copies =
                Stream.concat(candidates.stream().map(Candidate::copy), unclear).toList();
        return CopySummary.bestOf(copies, roster.recoveredUpTo())
                .flatMap(best -> candidates.stream()
                        .filter(each -> each.copy().equals(best))
                        .findFirst());
    }

    private Outcome start(long group, Candidate source, Map<Peer, CatalogRequest.Read.Reply> replies) {
        long reserved = replies.values().stream()
                .mapToLong(CatalogRequest.Read.Reply::reserved)
                .max()
                .orElse(0);
        long serial = Longs.max(roster.edition().number(), roster.recoveredUpTo(), reserved) + 1;
        // No choice between copies goes by this date. It spares the workers a wait for a term above that of a lost
        // history.
        long term = Instant.now().getEpochSecond();
        for (CopySummary copy : Lists.transform(holdingsIn(replies), Holding::copy)) {
            serial = Math.max(serial, copy.group().serial() + 1);
            term = Longs.max(term, copy.last().term() + 1, copy.acknowledged().term() + 1);
        }
        GroupId id = new GroupId(lacksMember() ? serial + GroupId.LEAP : serial, group);

        // Without a cause the list stays, or else old disks that start by themselves would come to outrank their
        // successors.
        Appointments noted = source.copy().appointments();
        boolean mayHaveRival = lacksMember()
                || reserved > Math.max(roster.edition().number(), FIRST_SERIAL)
                || (noted != null
                        && noted.mayHaveLeft(roster.group())
                        && !source.held().isOfOtherCatalogThan(roster));
        // A first founding reserves only to mark the disks that it has met.
        if ((mayHaveRival || source.copy().wasNeverUsed())
                && !isReservedByMajority(mayHaveRival ? id : new GroupId(FIRST_SERIAL, group))) {
            return new Outcome(Outcome.Kind.BROKEN, "The catalog waits until most members can write to their disks");
        }
        Roster list = mayHaveRival ? roster.changedTo(roster.group(), id, Position.NONE) : roster;

        LOG.info(
                "Starting the catalog from {}'s copy, with the members {}",
                source.holder().name(),
                roster.group().names());
        CatalogRequest.Start.Past past = CatalogRequest.Start.Past.WHOLE;
        if (lacksMember()) {
            past = CatalogRequest.Start.Past.VOUCHED_FOR;
        } else if (HistoryGaps.followsFrom(source.copy(), roster, replies)) {
            past = CatalogRequest.Start.Past.GAP;
            LOG.warn(
                    "The catalog was recovered, restored or copied, and may lack its last writes. All tokens have ended");
        }
        var _ = new CatalogRequest.Start(
                        id, list.knownBy(Set.of(certificate)), term, source.holder(), source.copy(), past)
                .sendToAll(transport, presentMembers(), Census.TIMEOUT);
        return new Outcome(Outcome.Kind.STARTED, "");
    }

    /** Waits for no more than a majority, since a disk may hang. */
    private boolean isReservedByMajority(GroupId group) {
        AtomicInteger lacking = new AtomicInteger(roster.group().members().size() / 2 + 1);
        CompletableFuture<Boolean> isReserved = new CompletableFuture<>();
        var _ = CompletableFuture.allOf(presentMembers().stream()
                        .map(member -> new CatalogRequest.Reserve(group)
                                .send(transport, member, RESERVE_TIMEOUT)
                                .thenRun(() -> {
                                    if (lacking.decrementAndGet() == 0) {
                                        isReserved.complete(true);
                                    }
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> isReserved.complete(false));
        return isReserved.join();
    }

    /**
     * An acknowledged write lies on a majority of the list's members, or of those that differ from them by one. Either shares a member with any
     * majority of the list. That holds unless damage has taken a later list from a member, which its table then shows.
     */
    private boolean isWholeUnlessRestored(Holding source, Map<Peer, CatalogRequest.Read.Reply> replies) {
        Appointments noted = source.copy().appointments();
        return !source.isOfOtherCatalogThan(roster)
                && (noted == null || !noted.showsLostListAfter(roster))
                && !HistoryGaps.isShownBy(source.copy(), roster, replies)
                && roster.group()
                        .hasMajority(member -> Stream.ofNullable(replies.get(Group.addressOf(member)))
                                .anyMatch(reply -> hasItsOwnCopy(
                                        reply, source.copy().group().serial())));
    }

    /**
     * An acknowledged write lies on a majority. So it has reached the source, unless all of those members have lost their disks, or the source
     * is from before the last recovery.
     */
    private boolean mayLackWrites(Holding source, Map<Peer, CatalogRequest.Read.Reply> replies) {
        boolean isFirstSeed =
                source.copy().wasNeverUsed() && !source.copy().group().equals(GroupId.NONE);
        long serial = source.copy().group().serial();
        Function<Peer, CatalogRequest.Read.Reply> replyOf =
                member -> requireNonNull(replies.get(Group.addressOf(member)));
        Predicate<Peer> mayHaveLostDisk = member -> {
            CatalogRequest.Read.Reply reply = replyOf.apply(member);
            // A later seed is passed over as a source, and may stand where the member's disk was lost.
            boolean hasOnlyLaterSeeds = !source.copy().wasNeverUsed()
                    && reply.copies().stream()
                            .allMatch(held -> held.copy().group().serial() > serial);
            return hasOnlyLaterSeeds || (!reply.isOriginal() && !(isFirstSeed && isAsFormed(reply)));
        };
        // A plain power cut may tear a write on every member, so a ragged end counts only beside a lost disk.
        Predicate<Peer> mayHaveLostEnd = member -> replyOf.apply(member).copies().stream()
                .anyMatch(held -> held.copy().ragged() && held.copy().group().serial() >= serial);
        boolean mostMayHaveLostWrites = roster.group().members().stream().anyMatch(mayHaveLostDisk)
                && roster.group().hasMajority(mayHaveLostDisk.or(mayHaveLostEnd));
        // Releases up to 0.6.0 did not note that their catalog had served.
        return !roster.lineage().awaitsFirstStart()
                && (roster.lineage().hasServed() || !source.copy().wasNeverUsed())
                && (source.isOfOtherCatalogThan(roster) || mostMayHaveLostWrites);
    }

    /** Tells whether a member holds just what {@code cluster form} wrote, as one does that a broken first founding did not seed. One that was formed again lacks its reservation. */
    private static boolean isAsFormed(CatalogRequest.Read.Reply reply) {
        return reply.reserved() > 0
                && !reply.copies().isEmpty()
                && reply.copies().stream()
                        .map(Holding::copy)
                        .allMatch(copy -> copy.condition() == CopySummary.Condition.READ
                                && copy.group().equals(GroupId.NONE)
                                && copy.wasNeverUsed());
    }

    /** A copy that its node has set aside may be of any age. */
    private List<Holding> currentCopies(Map<Peer, CatalogRequest.Read.Reply> replies) {
        return replies.entrySet().stream()
                .filter(reply -> census.has(reply.getKey(), MemberStanding::holdsCopy))
                .flatMap(reply -> reply.getValue().copies().stream().limit(1))
                .toList();
    }

    private static List<Holding> holdingsIn(Map<Peer, CatalogRequest.Read.Reply> replies) {
        return replies.values().stream()
                .flatMap(reply -> reply.copies().stream())
                .toList();
    }

    private boolean lacksMember() {
        return !census.silent(roster.group().members()).isEmpty();
    }

    private List<Peer> presentMembers() {
        return roster.group().members().stream()
                .map(Group::addressOf)
                .filter(member -> census.of(member).isPresent())
                .toList();
    }
}
