package org.reachline.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the members during one lead, as the operator or a {@link MemberPlan} says. It acts by itself only once
 * it has been told of the workers, and then on a thread of its own. Thread-safe.
 */
final class Healer {
    private static final Logger LOG = LoggerFactory.getLogger(Healer.class);
    private static final Duration STEP = Duration.ofMillis(200);

    /** By default 30 s, in which a process that restarts is back. A replacement costs one copy of the catalog. */
    private static final int TIMEOUTS_UNTIL_GONE = 25;

    /** By default about 10 s, so that a node which keeps crashing is not appointed. */
    private static final int TIMEOUTS_UNTIL_PROVEN = 8;

    /** By default a worker is passed over for about 5 s after its first failure, and for 77 s from its fifth on. */
    private static final int TIMEOUTS_PASSED_OVER = 4;

    private static final int MOST_DOUBLINGS = 4;

    /** How often a worker could not be made a member in this lead, and the lead's age when it may be asked again. */
    private record Failures(int count, Duration until) {}

    private final Transport transport;
    private final Replica replica;
    private final Catalog.Lead lead;
    private final String catalogId;
    private final Duration electionTimeout;
    private final Duration diskPatience;
    private final Stopwatch age = Stopwatch.createStarted();
    private final AtomicReference<Catalog.@Nullable Workers> workers = new AtomicReference<>();

    /** For how long each worker has been well without a break, from the longest. */
    private final Map<Peer, Stopwatch> wellFor = new LinkedHashMap<>();

    private final Map<String, Failures> failures = new ConcurrentHashMap<>();

    /** A new leader may have followed one that has removed itself, and has the list of members still to issue. */
    private volatile boolean isHandingOver = true;

    /** For each stand-in that was seen to be leaving, whether it may stop now. */
    private final Map<String, Boolean> mayStop = new ConcurrentHashMap<>();

    Healer(Transport transport, Replica replica, Catalog.Lead lead, String catalogId, MemberTuning tuning) {
        this.transport = transport;
        this.replica = replica;
        this.lead = lead;
        this.catalogId = catalogId;
        electionTimeout = tuning.electionTimeout();
        diskPatience = tuning.diskPatience();
    }

    void note(Catalog.Workers latest) {
        if (workers.getAndSet(latest) == null) {
            ThreadStarter.start("catalog-healer", this::run);
        }
    }

    /**
     * Begins to add or remove one member, and may block.
     *
     * @param keepsNames whether a node that is added only stands in, and a named member that is removed stays named
     */
    synchronized CompletableFuture<Void> regroup(Group wanted, boolean keepsNames) throws IOException {
        Group members = requireSettled();
        Peer node = members.onlyDifferenceTo(wanted);
        Appointments noted = appointmentsAmong(members);
        if (keepsNames) {
            noted = wanted.contains(node) ? noted.adding(node) : noted.removing(node);
        }
        write(noted.leadingTo(wanted));
        return replica.regroup(wanted);
    }

    /** Notes that the operator has named a member, or has given up a node that is none, and returns the named members. It blocks. */
    synchronized Group decide(String name, boolean isNamed) throws IOException {
        Group members = requireSettled();
        Appointments before = appointmentsAmong(members);
        Appointments after = isNamed ? before.naming(name) : before.dismissing(name);
        if (!after.equals(before)) {
            write(after);
        }
        return after.named(members);
    }

    /** Tells whether a stand-in that leaves is being released. That needs it, and a majority, to stay for a moment. */
    boolean isHandingOver() {
        return isHandingOver;
    }

    /** Tells whether a node that is being drained is a stand-in that has yet to be released, or without which no majority would be left. */
    boolean needs(String name) {
        Boolean known = mayStop.get(name);
        return known == null ? appointmentsAmong(replica.members()).appointed().contains(name) : !known;
    }

    Group named() {
        Group members = replica.members();
        return appointmentsAmong(members).named(members);
    }

    private Appointments appointmentsAmong(Group members) {
        return Appointments.of(lead.get(Appointments.KEY), catalogId, members);
    }

    private void write(Appointments noted) {
        lead.write(Map.of(Appointments.KEY, Cbor.write(noted)), Set.of()).join();
    }

    private Optional<Group> settledMembers() {
        return replica.settledMembers().filter(_ -> replica.glance().joining() == null);
    }

    /** The next founding goes by the stored list. So that, and the note of the appointments, must be at most one change apart from the members. */
    private Group requireSettled() throws IOException {
        return settledMembers()
                .filter(this::isListStored)
                .orElseThrow(() -> new IOException("another change of members is under way"));
    }

    private void run() {
        while (!lead.ended().isDone()) {
            try {
                step(requireNonNull(workers.get()));
            } catch (IOException | RuntimeException e) {
                LOG.debug("Could not look after the catalog's members", e);
                // A lead that ends fails a step in any way.
                if (!Completions.endsWithin(lead.ended(), STEP)) {
                    Defects.note("looking after the catalog's members", e);
                }
            }
            Uninterruptibles.sleepUninterruptibly(STEP);
        }
    }

    private void step(Catalog.Workers latest) throws IOException {
        Optional<Group> settled = settledMembers();
        Group members = settled.orElseGet(replica::members);
        Appointments appointments = appointmentsAmong(members);
        List<Peer> well = Stream.concat(
                        latest.well().stream(),
                        latest.spared().stream().filter(node -> appointments.hasDisplaced(node.name())))
                .toList();
        wellFor.keySet().retainAll(Set.copyOf(well));
        well.forEach(worker -> wellFor.computeIfAbsent(worker, _ -> Stopwatch.createStarted()));
        MemberPlan plan = planFor(members, appointments, latest);
        isHandingOver = plan.awaitsHandOver() || (isHandingOver && (settled.isEmpty() || !isListStored(members)));
        mayStop.keySet().retainAll(latest.leaving());
        for (String name : Sets.intersection(latest.leaving(), Sets.union(appointments.appointed(), mayStop.keySet()))
                .immutableCopy()) {
            mayStop.put(name, !isHandingOver && (members.member(name).isEmpty() || plan.outlastsThoseLeaving()));
        }
        if (settled.isPresent()) {
            Optional<Peer> change = plan.next(worker -> isProven(worker) && hasRoom(worker, appointments));
            if (change.isPresent()) {
                make(change.get(), members, appointments);
            }
        }
    }

    private MemberPlan planFor(Group members, Appointments appointments, Catalog.Workers latest) {
        Map<String, Peer> inSession = Maps.uniqueIndex(latest.well(), Peer::name);
        Duration patience = electionTimeout.multipliedBy(TIMEOUTS_UNTIL_GONE);
        return new MemberPlan(
                // A connection file may have another label for a machine than the node itself.
                new Group(members.members().stream()
                        .map(member -> inSession.getOrDefault(member.name(), member))
                        .toList()),
                appointments,
                transport.self().name(),
                namesOf(members, name -> !replica.hears(name)),
                namesOf(
                        members,
                        name -> age.elapsed().compareTo(patience) >= 0
                                && replica.outage(name).compareTo(patience) >= 0),
                latest.leaving(),
                wellFor.keySet().stream()
                        .filter(worker -> !isPassedOver(worker.name()))
                        .toList());
    }

    /** A busy machine may miss one call, which must not leave the catalog without a stand-in for long. */
    private void passOver(String worker) {
        failures.compute(worker, (_, before) -> {
            int earlier = before == null ? 0 : before.count();
            long timeouts = (long) TIMEOUTS_PASSED_OVER << Math.min(earlier, MOST_DOUBLINGS);
            return new Failures(earlier + 1, age.elapsed().plus(electionTimeout.multipliedBy(timeouts)));
        });
    }

    private boolean isPassedOver(String worker) {
        Failures known = failures.get(worker);
        return known != null && age.elapsed().compareTo(known.until()) < 0;
    }

    private boolean isProven(Peer worker) {
        Stopwatch time = wellFor.get(worker);
        return time != null && time.elapsed().compareTo(electionTimeout.multipliedBy(TIMEOUTS_UNTIL_PROVEN)) >= 0;
    }

    /** A stand-in needs room for the catalog and for its next snapshot. A member that returns gets that by deleting its old copy. */
    private boolean hasRoom(Peer worker, Appointments appointments) {
        int copies = appointments.hasDisplaced(worker.name()) ? 1 : 2;
        long needed = Catalog.RESERVED_DISK_BYTES + copies * replica.summary().bytes();
        long free = new CatalogRequest.Probe()
                .sendToAll(transport, List.of(worker), diskPatience)
                .getOrDefault(worker, 0L);
        if (free < needed) {
            passOver(worker.name());
            LOG.warn(
                    "Could not make {} a member: it needs {} MiB of free disk, and can write {}",
                    worker.name(),
                    needed >> 20,
                    free >> 20);
        }
        return free >= needed;
    }

    private boolean isListStored(Group members) {
        List<Peer> heard = members.members().stream()
                .filter(member -> replica.hears(member.name()))
                .toList();
        Map<Peer, MemberStanding> standings = new CatalogRequest.Look(null).sendToAll(transport, heard, Census.TIMEOUT);
        return members.hasMajority(member -> Optional.ofNullable(standings.get(member))
                .filter(standing -> standing.hasStored(members))
                .isPresent());
    }

    /** Does nothing if the operator has changed anything since the plan was made. */
    private synchronized void make(Peer node, Group members, Appointments appointments) throws IOException {
        if (!members.equals(replica.members()) || !appointments.equals(appointmentsAmong(members))) {
            return;
        }
        String name = node.name();
        boolean adds = members.member(name).isEmpty();
        Group wanted = adds ? members.with(node) : members.without(name);
        var _ = regroup(wanted, true).whenComplete((_, failure) -> {
            if (failure == null) {
                LOG.info("{} {}: the catalog's members are now {}", adds ? "Added" : "Removed", name, wanted.names());
            } else if (adds) {
                passOver(name);
                LOG.warn(
                        "Could not make {} a member: {}",
                        name,
                        Throwables.getRootCause(failure).getMessage());
            }
        });
    }

    private static Set<String> namesOf(Group members, Predicate<String> wanted) {
        return members.names().stream().filter(wanted).collect(Collectors.toSet());
    }
}
