package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.catalog.leftover.LeftoverExchange;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * One run of {@code catalog recover}. It only hands out a list of members with a new {@link Lineage}, and waits: they found a group as after any
 * restart, and import every copy that turns up, then or later. So it drops nothing, and can be repeated with any words.
 */
final class RecoveryCommand {

    /** A busy member may miss a look, and members that have only just started need a moment to found a group. */
    private static final int LEAST_LOOKS = 4;

    private static final Duration TIME_TO_RESUME = Duration.ofSeconds(8);

    private static final Duration DISK_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration STANDSTILL = Duration.ofSeconds(30);

    private final Transport transport;
    private final OperatorCalls calls;
    private final List<Peer> known;
    private final String catalogId;
    private final List<Peer> additions;
    private final List<Peer> nodes;
    private final Duration longestBreak;

    RecoveryCommand(Transport transport, Listing file, List<String> gone, List<Peer> additions, Duration longestBreak) {
        catalogId = file.catalogId();
        this.longestBreak = longestBreak;
        this.transport = transport;
        known = file.members();
        this.additions = additions;
        calls = new OperatorCalls(transport, catalogId, gone);
        nodes = Stream.concat(known.stream(), additions.stream()).toList();
    }

    Recovery run(boolean mayStartEmpty) throws IOException, InterruptedException {
        Census census = new Census(new HashMap<>());
        Optional<Roster> newest = Optional.empty();
        Stopwatch time = AwakeClock.startWatch();
        for (int look = 0;
                look < LEAST_LOOKS
                        || (mayResume(census, newest) && time.elapsed().compareTo(TIME_TO_RESUME) < 0)
                        || (mayResumeUnheard(census, newest) && time.elapsed().compareTo(longestBreak) < 0);
                look++) {
            Census latest = calls.census(nodes, newest.orElse(null), Roster::seen);
            census.answers().putAll(latest.answers());
            newest = newestIn(census);
            // The first look only gathers the lists. The next makes two catalogs that the nodes name meet.
            if (look > 0 && hasConfirmedLeader(latest, newest)) {
                return reportEarlier(newest.orElseThrow(), latest);
            }
            Thread.sleep(OperatorCalls.PAUSE);
        }
        calls.requireSameRelease(
                census,
                Stream.concat(nodes.stream(), newest.stream().flatMap(list -> list.group().members().stream()))
                        .toList());
        calls.requireAnswers(census, additions);
        return recover(census, newest, mayStartEmpty);
    }

    private Recovery recover(Census census, Optional<Roster> newest, boolean mayStartEmpty)
            throws IOException, InterruptedException {
        Set<Peer> answering = census.answers().keySet();
        Map<Peer, CatalogRequest.Read.Reply> replies = read(answering, newest);

        Map<Peer, List<CopySummary>> copies =
                Maps.transformValues(replies, reply -> Lists.transform(reply.copies(), Holding::copy));
        // A copy that was only formed may stand where a whole one was lost.
        Map<Peer, List<CopySummary>> sources = Maps.filterValues(
                copies,
                held -> held.stream()
                        .anyMatch(copy -> copy.condition() != CopySummary.Condition.UNUSABLE && !copy.wasNeverUsed()));
        List<String> troubles = calls.troublesOfAllBut(copies.keySet());
        if (sources.isEmpty() && !troubles.isEmpty()) {
            throw new IOException(
                    "nothing was changed, since nodes that may have a copy cannot read their folders. Mend that, or stop them: "
                            + String.join("; ", troubles));
        }
        if (sources.isEmpty() && !mayStartEmpty) {
            throw calls.failure(
                    "no node that answers has a copy of the catalog that can be read",
                    ". Start its members; or, if their disks are gone for good, give --start-empty, which goes on without their jobs and results");
        }
        Predicate<Peer> canWrite = writers(copies);
        for (Peer node : additions) {
            if (!canWrite.test(node)) {
                throw new IOException(
                        node.name() + " cannot write to its disk, or has no room for the catalog; name another node");
            }
        }
        List<Peer> former = newest.map(roster -> roster.group().members()).orElse(known);
        List<Peer> present = newest.map(roster -> namedIn(roster, replies)).orElse(known).stream()
                .flatMap(member -> census.whereItAnswers(member).stream())
                .toList();
        Map<String, Peer> members = new TreeMap<>();
        Stream.concat(present.stream().filter(canWrite), additions.stream())
                .forEach(node -> members.put(node.name(), node));
        if (members.isEmpty()) {
            throw calls.failure(
                    "none of the catalog's members answers" + (present.isEmpty() ? "" : " and can write to its disk"),
                    "; name running nodes to take their place");
        }
        Group group = new Group(List.copyOf(members.values()));
        Roster list = newest.orElse(Roster.first(group))
                .having(nodes)
                .having(census.standings()
                        .flatMap(each -> each.listing().members().stream())
                        .toList())
                .knownBy(Set.of(certificateIn(census)))
                .recoveredOn(group, highest(copies, copy -> copy.group().serial()), idsIn(census));
        // The checks may have taken long enough for the members to resume, or for another recovery to end.
        if (hasConfirmedLeader(calls.census(answering), newest)) {
            throw needless();
        }
        if (sources.isEmpty()) {
            var _ = new CatalogRequest.StartEmpty(list)
                    .call(transport, group.members().getFirst(), DISK_TIMEOUT);
        }
        var _ = new CatalogRequest.Look(list).sendToAll(transport, answering, Census.TIMEOUT);
        awaitOutcome(list, answering.stream().filter(canWrite).toList(), true);
        List<String> holders = sources.keySet().stream().map(Peer::name).toList();
        return new Recovery(
                list.lineage().id(),
                census.standings()
                        .map(MemberStanding::node)
                        .filter(node -> holders.contains(node.name()))
                        .distinct()
                        .sorted(Comparator.comparing(Peer::name))
                        .toList(),
                Optional.of(highest(copies, CopySummary::changedAtMillis))
                        .filter(millis -> millis > 0)
                        .map(Instant::ofEpochMilli),
                former.stream()
                        .filter(member -> !holders.contains(member.name()))
                        .toList(),
                present.stream().filter(canWrite.negate()).toList(),
                group.members(),
                false,
                leftoversOf(answering, sources.keySet()));
    }

    /** A founding may just have closed the members. Those that are not done with that are asked again, unless their disks hang. */
    private Map<Peer, CatalogRequest.Read.Reply> read(Set<Peer> answering, Optional<Roster> newest) {
        Map<Peer, CatalogRequest.Read.Reply> replies = new HashMap<>();
        Set<Peer> asked = answering;
        for (Stopwatch time = AwakeClock.startWatch();
                !asked.isEmpty() && time.elapsed().compareTo(READ_TIMEOUT) < 0; ) {
            Set<Peer> closing = ConcurrentHashMap.newKeySet();
            replies.putAll(new CatalogRequest.Read(newest.orElse(null))
                    .sendToAll(transport, asked, READ_TIMEOUT, (node, failure) -> {
                        calls.noteFailure(node, failure);
                        if (String.valueOf(failure.getMessage()).contains(CopyReader.STILL_CLOSING)) {
                            closing.add(node);
                        }
                    }));
            asked = new CatalogRequest.Probe()
                    .sendToAll(transport, closing, Census.TIMEOUT)
                    .keySet();
        }
        return replies;
    }

    /** Returns the named members, as the best copy has them. A stand-in is only a source. */
    private static List<Peer> namedIn(Roster roster, Map<Peer, CatalogRequest.Read.Reply> replies) {
        List<Holding> all = replies.values().stream()
                .flatMap(reply -> reply.copies().stream())
                .toList();
        return Holding.credible(all, roster).stream()
                .filter(held -> !held.isOfOtherCatalogThan(roster))
                .map(Holding::copy)
                .max(CopySummary.PREFERENCE)
                .map(CopySummary::appointments)
                .orElse(Appointments.UNKNOWN)
                .among(roster.lineage().id(), roster.group())
                .named(roster.group())
                .members();
    }

    /** Returns the list that the answers agree on. A lone list that shows nothing of this cluster may be a backup's. */
    private Optional<Roster> newestIn(Census census) throws IOException {
        List<Roster> lists = census.standings()
                .flatMap(each -> Stream.ofNullable(each.roster()))
                .toList();
        if (lists.isEmpty()) {
            return Optional.empty();
        }
        Listing file = new Listing(certificateIn(census), nodes, catalogId);
        Claims claims = new Claims(census, file);
        Optional<Roster> surest = lists.stream()
                .filter(list -> file.trustIn(list) == Listing.Trust.PROVEN)
                .findAny()
                .or(claims::agreed);
        Roster newest = Stream.concat(surest.stream(), lists.stream())
                .reduce(file::choose)
                .orElseThrow();
        if ((surest.isEmpty() && claims.areContested())
                || (file.trustIn(newest) == Listing.Trust.FOREIGN
                        && !lists.stream().allMatch(newest::owns))) {
            throw new IOException(
                    "nothing was changed, since the nodes hold copies of different clusters, and none shows that it is this one's. "
                            + Claims.ADVICE);
        }
        return Optional.of(newest);
    }

    /** Returns the ids of this cluster's catalogs that the answers and the connection files name. */
    private List<String> idsIn(Census census) {
        Stream<String> ofNodes = census.standings()
                .flatMap(node -> Stream.concat(
                        Stream.of(node.listing().catalogId()),
                        Stream.ofNullable(node.roster())
                                .filter(list -> node.listing().trustIn(list) != Listing.Trust.FOREIGN)
                                .flatMap(list -> list.lineage().ids().stream())));
        return Stream.concat(Stream.of(catalogId), ofNodes).distinct().toList();
    }

    /** A leader makes a recovery needless only if its catalog has no rival. */
    private boolean hasConfirmedLeader(Census census, Optional<Roster> newest) {
        return newest.filter(list -> idsIn(census).stream().allMatch(list.lineage()::covers))
                        .isPresent()
                && calls.hasConfirmedLeader(census);
    }

    /** Ends a recovery whose command was interrupted before the connection file showed it. */
    private Recovery reportEarlier(Roster list, Census census) throws IOException, InterruptedException {
        Group group = census.leader().isPresent() ? calls.named(census) : list.group();
        boolean isReached = known.stream().anyMatch(node -> census.has(node, standing -> standing.run() != null));
        if (list.recoveredUpTo() == 0
                || !additions.stream().allMatch(group::contains)
                || (group.members().stream().allMatch(new Group(known)::contains)
                        && known.stream()
                                .allMatch(node ->
                                        group.contains(node) || list.group().contains(node))
                        && list.lineage().id().equals(catalogId))) {
            throw isReached
                    ? needless()
                    : new MovedCatalogException(group, list.lineage().id());
        }
        awaitOutcome(list, List.of(), false);
        List<Peer> absent = known.stream().filter(node -> !group.contains(node)).toList();
        return new Recovery(
                list.lineage().id(),
                List.of(),
                Optional.empty(),
                absent,
                List.of(),
                group.members(),
                true,
                leftoversOf(census.answers().keySet(), Set.of()));
    }

    /**
     * Tells which nodes can read and write, and have room for what they lack. A founding may need less, so if no node has
     * that much, all that can write may try.
     */
    private Predicate<Peer> writers(Map<Peer, List<CopySummary>> copies) {
        Map<Peer, Long> free = Maps.filterValues(
                new CatalogRequest.Probe().sendToAll(transport, copies.keySet(), DISK_TIMEOUT), bytes -> bytes > 0);
        long largest = highest(copies, CopySummary::bytes);
        Map<Peer, Long> roomy = Maps.filterEntries(
                free,
                node -> node.getValue() + highest(Maps.filterKeys(copies, node.getKey()::equals), CopySummary::bytes)
                        >= largest);
        return node -> (roomy.isEmpty() ? free : roomy).containsKey(Group.addressOf(node));
    }

    /** Waits until every member, or else each that answers, has the catalog, and the copies of some nodes are merged. */
    private void awaitOutcome(Roster list, List<Peer> holders, boolean needsAll)
            throws IOException, InterruptedException {
        Set<Peer> asked = Sets.union(Set.copyOf(list.group().members()), Set.copyOf(holders));
        for (Stopwatch time = AwakeClock.startWatch(); ; Thread.sleep(OperatorCalls.PAUSE)) {
            Census census = calls.census(asked, list, roster -> roster.group().members())
                    .ofCatalog(list.lineage().id());
            RunStanding leader = census.leader()
                    .filter(each -> each.roster() != null && !list.isNewerThan(each.roster()))
                    .map(MemberStanding::run)
                    .orElse(null);
            List<Peer> members = (leader == null ? list.group() : leader.members()).members();
            List<Peer> lagging = members.stream()
                    .filter(member ->
                            needsAll || leader == null || census.of(member).isPresent())
                    .filter(member -> leader == null || !census.has(member, each -> each.hasCaughtUpIn(leader.group())))
                    .toList();
            boolean overdue = time.elapsed().compareTo(STANDSTILL) >= 0;
            // A former member offers its copy once it has seen the leader and set that aside.
            boolean offered = overdue || census.standings().noneMatch(node -> node.holdsCopy() && node.run() == null);
            if (lagging.isEmpty() && offered && isMerged(census)) {
                return;
            }
            if (overdue) {
                requireWork(census, lagging, leader != null);
                time.reset().start();
            }
        }
    }

    /** Returns the copies that are not wholly in the catalog. A source that is silent now, or has not offered its copy, has one. */
    private List<Leftover> leftoversOf(Set<Peer> asked, Set<Peer> sources) throws InterruptedException {
        for (Stopwatch time = AwakeClock.startWatch(); ; Thread.sleep(OperatorCalls.PAUSE)) {
            Census census = calls.census(sources);
            List<Leftover> left = new ArrayList<>(LeftoverExchange.ask(transport, asked));
            sources.stream()
                    .filter(node -> !census.has(node, standing -> standing.run() != null || !standing.holdsCopy()))
                    .forEach(node ->
                            left.add(new Leftover(node.name(), "its folder", "", true, Leftover.State.WAITING, "")));
            if (time.elapsed().compareTo(DISK_TIMEOUT) >= 0
                    || left.stream().noneMatch(leftover -> leftover.state() == Leftover.State.WAITING)) {
                return left;
            }
        }
    }

    private boolean isMerged(Census census) {
        return LeftoverExchange.ask(transport, census.answers().keySet()).stream()
                .noneMatch(leftover -> leftover.state() == Leftover.State.WAITING);
    }

    /** A large catalog may take any time to be copied, so the wait goes on while the members and their disks work. */
    private void requireWork(Census census, List<Peer> lagging, boolean hasLeader) throws IOException {
        Map<Peer, Long> free = new CatalogRequest.Probe().sendToAll(transport, lagging, DISK_TIMEOUT);
        List<String> failing = lagging.stream()
                .filter(node -> free.getOrDefault(node, 0L) == 0)
                .map(Peer::name)
                .toList();
        boolean works = hasLeader
                ? lagging.stream().allMatch(node -> census.has(node, each -> each.pledge() != 0))
                : census.standings().anyMatch(MemberStanding::busy);
        if (!failing.isEmpty() || !works) {
            throw new IOException(
                    "the recovery is not complete, since %s. No copy was given up: mend that or stop the node, and run this again"
                            .formatted(
                                    failing.isEmpty()
                                            ? lagging.stream().map(Peer::name).toList()
                                                    + " have not taken the catalog, for a cause that their logs name"
                                            : failing + " do not answer, or cannot write"));
        }
    }

    private static boolean mayResume(Census census, Optional<Roster> newest) {
        if (census.standings().anyMatch(MemberStanding::awaitsRecovery)) {
            return false;
        }
        return census.electable().findAny().isPresent()
                || newest.filter(roster ->
                                census.silent(roster.group().members()).isEmpty())
                        .isPresent();
    }

    /** Tells whether a recovery is possible, and would go on without enough members for a {@link Resumption}. */
    private boolean mayResumeUnheard(Census census, Optional<Roster> newest) {
        return !census.answers().isEmpty()
                && census.silent(additions).isEmpty()
                && Stream.concat(
                                Stream.of(known),
                                newest.map(roster -> roster.group().members()).stream())
                        .anyMatch(members -> 2 * census.silent(members).size() >= members.size());
    }

    /** All nodes that answer have the operator's certificate, or no link would have opened. */
    private static String certificateIn(Census census) {
        return census.standings().findAny().orElseThrow().listing().certificate();
    }

    private static long highest(Map<Peer, List<CopySummary>> copies, ToLongFunction<CopySummary> measure) {
        return copies.values().stream()
                .flatMap(List::stream)
                .mapToLong(measure)
                .max()
                .orElse(0);
    }

    private static IOException needless() {
        return new IOException(
                "a majority of the catalog's members is alive, so it needs no recovery; replace its dead members instead");
    }
}
