package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.guard.Survey;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.catalog.raft.Admission;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.concurrent.SchedulingThread;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node in the catalog's group for as long as it is a member, on a thread of its own. It rejoins a confirmed
 * leader if there is one, or else goes on by {@link Resumption}, and otherwise leaves it to the {@link Founder}. A node
 * that is no member only stores the list of members, and starts no Ratis.
 */
final class ReplicaSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final Duration STEP = Duration.ofMillis(100);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);
    private static final Duration RESCAN_EVERY = Duration.ofSeconds(5);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

    /** Where releases up to 0.3.0 kept the members that recoveries went on without. */
    private static final String FORMER_MEMBERS_KEY = "catalog/former-members";

    record FormerMembers(int version, List<Peer> peers) {}

    /** A list of members that a run has drawn as the leader, and the confirmation of its lead after that. */
    private record Draft(Replica run, Roster list, CompletableFuture<Void> confirmation) {}

    private final Transport transport;
    private final CatalogFolder folder;
    private final Seat seat;
    private final LocalCopyManager copies;
    private final ReplicaRunner runner;
    private final Supplier<Optional<Catalog.Lead>> lead;
    private final CensusPoller poller;
    private final Resumption resumption;
    private final Founder founder;
    private final OlderDiskWatch witness;
    private final long process = new SecureRandom().nextLong();
    private final ScheduledThreadPoolExecutor thread = new SchedulingThread("catalog-supervisor");
    private final Stopwatch sinceRescan = Stopwatch.createStarted();

    private final CountDownLatch loading = new CountDownLatch(1);

    private volatile @Nullable Roster stored;
    private @Nullable Replica caughtUp;
    private @Nullable Draft draft;

    /** Whether the copy of the run that has caught up is marked as this node's original. */
    private boolean marked;

    private volatile String lastTrouble = "";

    /** Whether all members in the connection file answer, and none has the catalog that it names, as after a restore of an earlier backup. */
    private volatile boolean isCatalogOfFileLost;

    ReplicaSupervisor(
            Transport transport,
            CatalogFolder folder,
            Seat seat,
            LocalCopyManager copies,
            ReplicaRunner runner,
            Notebook notebook,
            Supplier<Optional<Catalog.Lead>> lead,
            MemberTuning tuning) {
        this.transport = transport;
        this.folder = folder;
        this.seat = seat;
        this.copies = copies;
        this.runner = runner;
        this.lead = lead;
        poller = new CensusPoller(transport, seat);
        witness = new OlderDiskWatch(transport, folder);
        resumption = new Resumption(seat, copies, runner, notebook);
        founder = new Founder(transport, tuning, this::stopEndedRun);
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    void start() {
        schedule(Duration.ZERO);
    }

    /** Waits for a node that has just started. Until this is so it must not answer, since it would seem empty. */
    boolean hasReadItsFolder(Duration patience) {
        return Uninterruptibles.awaitUninterruptibly(loading, patience);
    }

    /** Like {@link #hasReadItsFolder}, but throws with the cause, and at once if a reading has failed. */
    void requireItsFolder(Duration patience) {
        String trouble = lastTrouble;
        checkState(
                hasReadItsFolder(trouble.isEmpty() ? patience : Duration.ZERO),
                "this node has not read its folder yet %s",
                trouble);
    }

    /** Takes note of a caller whose group takes this node for a member. For any thread. */
    void hint(Peer caller) {
        poller.hint(caller);
    }

    /** For any thread. */
    MemberStanding standing() {
        Optional<Roster> roster = seat.roster();
        return new MemberStanding(
                transport.self(),
                process,
                seat.listing(),
                roster.orElse(null),
                roster.equals(Optional.ofNullable(stored)),
                copies.holdsCopy(),
                copies.listOfCurrent().orElse(null),
                seat.pledge(),
                runner.replica()
                        .map(Replica::electsSlowly)
                        .orElseGet(() -> seat.isAdmitted() || runner.isChanging() || copies.servesFounder()),
                founder.awaitsRecovery() || isCatalogOfFileLost,
                runner.slack().toMillis(),
                runner.replica().map(Replica::glance).orElse(null),
                runner.soleRun().orElse(null));
    }

    @Override
    public void close() {
        thread.shutdown();
        seat.guard().ifPresent(Guard::close);
        if (!Uninterruptibles.awaitTerminationUninterruptibly(thread, CLOSE_TIMEOUT)) {
            LOG.warn("The catalog is closing in the middle of a step");
        }
        runner.stop();
    }

    private void schedule(Duration delay) {
        try {
            var _ = thread.schedule(this::stepAndRepeat, delay.toMillis(), TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException e) {
            LOG.debug("The catalog is closed", e);
        }
    }

    private void stepAndRepeat() {
        Duration pause = STEP;
        try {
            step();
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            pause = PAUSE_AFTER_FAILURE;
            report(e.toString());
        }
        schedule(pause);
    }

    private void step() throws IOException {
        if (loading.getCount() > 0) {
            copies.load();
            stored = folder.readRoster().orElse(null);
            loading.countDown();
        }
        stopEndedRun();
        Optional<Seat.Order> order = seat.takeOrder();
        if (order.isPresent()) {
            runner.start(order.get());
        }
        MemberStanding own = standing();
        CensusPoller.Part part = partOf(own, poller.last());
        Census census = poller.poll(own, part);
        // Each answer has reached the seat before the census.
        isCatalogOfFileLost = census.silent(seat.listing().members()).isEmpty()
                && seat.roster().filter(list -> !seat.listing().allows(list)).isPresent();
        Roster roster = own.roster();
        if (roster != null && !seat.listing().allows(roster)) {
            if (poller.hasTriedAll()) {
                report(
                        "its connection file names a recovered catalog, and it has found only another. Start the members in that file. If they are gone, run 'catalog recover'");
            }
        } else if (roster != null) {
            follow(census, own, roster);
            if (poller.hasTriedAll() && resumption.resumeIfDue(census, own)) {
                return;
            }
            if (part != CensusPoller.Part.UNSETTLED || census.electable().anyMatch(RunStanding::leads)) {
                founder.rest();
            } else if (poller.hasTriedAll()) {
                withNewAddresses(roster, census)
                        .ifPresentOrElse(seat::learn, () -> founder.review(census, own, roster));
            }
        }
        Optional<Replica> replica = runner.replica();
        if (replica.isPresent()) {
            census.standings()
                    .filter(node -> !node.isOfSameNodeAs(own))
                    .flatMap(node -> Stream.ofNullable(node.run()))
                    .forEach(run -> replica.get().noteTicket(run.ticket()));
            maintain(replica.get());
        }
        tidyFolder();
    }

    /**
     * Returns a new list if a minority has moved with its copies to the addresses in the connection file, and no leader is left to add it there.
     * Whatever may still run at the old addresses is too few to serve. The list gets the least edition, so that it outranks no later change.
     */
    private Optional<Roster> withNewAddresses(Roster roster, Census census) {
        Group listed = roster.group();
        List<Peer> found = listed.members().stream()
                .flatMap(member -> census.whereItAnswers(member).stream())
                .filter(node -> listed.contains(node)
                        || (census.has(node, MemberStanding::holdsCopy)
                                && new Group(List.of(node)).meets(seat.listing().members())))
                .toList();
        boolean due = found.size() == listed.members().size()
                && !found.equals(listed.members())
                && listed.hasMajority(found::contains)
                && seat.listing().trustIn(roster) == Listing.Trust.PROVEN
                && census.electable().findAny().isEmpty();
        return due ? Optional.of(roster.changedTo(new Group(found), GroupId.NONE, Position.NONE)) : Optional.empty();
    }

    private CensusPoller.Part partOf(MemberStanding own, Census census) {
        Optional<Replica> settled =
                runner.replica().filter(run -> run.hasCaughtUp() && run.leader().isPresent());
        if (settled.isPresent()) {
            return own.leads() ? CensusPoller.Part.LEADER : CensusPoller.Part.FOLLOWER;
        }
        Roster roster = own.roster();
        List<Peer> members =
                roster == null ? own.listing().members() : roster.group().members();
        return own.holdsCopy() || own.pledge() != 0 || isAmong(members, own, census)
                ? CensusPoller.Part.UNSETTLED
                : CensusPoller.Part.BYSTANDER;
    }

    /** Joins the leader's group if that has a place for this node, and otherwise gives up any copy. */
    private void follow(Census census, MemberStanding own, Roster roster) throws IOException {
        MemberStanding leader = census.leader().orElse(null);
        if (leader == null || leader.run() == null || leader.roster() == null) {
            return;
        }
        RunStanding led = leader.run();
        if (!seat.fits(leader.roster(), led.group().random())) {
            return;
        }
        if (!isAmong(led.invited().members(), own, census)) {
            // Another address under this node's name may yet turn out to be its own.
            if (own.holdsCopy() && !isAmong(roster.group().members(), own, census) && poller.hasTriedAll()) {
                runner.stop();
                copies.setAside("the members are now " + roster.group().names());
            }
        } else if (own.run() == null) {
            // A survey that must fail would only void the tickets of this member's note.
            if (!own.holdsCopy() || census.hasMajorityBeside(led)) {
                rejoin(led, leader.roster());
            }
        } else if (!own.runsIn(led.group()) && survey(led, new Guard(0)).isPresent()) {
            runner.stop();
        }
    }

    private void rejoin(RunStanding claim, Roster leaders) throws IOException {
        Optional<Guard> before = seat.guard();
        Guard guard = new Guard(claim.group().random());
        RunStanding leader = survey(claim, guard).orElse(null);
        if (leader != null
                && leader.invited().member(transport.self().name()).isPresent()
                && seat.rejoin(before, guard, leaders)) {
            guard.admit(new Floor(leader.term(), leader.last()));
            runner.rejoin(
                    new Admission(CopyLabel.ofRun(leader.group(), leaders), leader.invited(), guard),
                    leader.members().member(transport.self().name()).isEmpty());
        }
    }

    /** Returns the leader of a group if the other members confirm it. Blocks for a short while. */
    private Optional<RunStanding> survey(RunStanding claim, Guard guard) {
        String self = transport.self().name();
        List<Peer> others = claim.members().members().stream()
                .filter(member -> !member.name().equals(self))
                .toList();
        Map<String, RunStanding> answers = new HashMap<>();
        new CatalogRequest.Ask(self, guard.run())
                .sendToAll(transport, others, poller.last().timeoutForSyncs())
                .forEach((member, run) -> answers.put(member.name(), run));
        return new Survey(claim.group(), answers).confirmedLeader();
    }

    private void maintain(Replica replica) throws IOException {
        replica.maintain();
        if (!replica.equals(caughtUp) && replica.hasCaughtUp()) {
            caughtUp = replica;
            lastTrouble = "";
            marked = copies.vouchFor(replica.group());
            LOG.info("This catalog member has caught up, and counts again");
            List<Peer> former = replica.read(table -> table.get(FORMER_MEMBERS_KEY))
                    .map(bytes -> Cbor.read(bytes, FormerMembers.class).peers())
                    .orElse(List.of());
            // A connection file names nobody who joins later, so no founding need wait for this one's nodes again.
            seat.learn(
                    seat.roster().orElseThrow().having(seat.listing().members()).having(former));
            seat.noteServed(replica.group());
            copies.discardLeftoversOf(replica.group());
        }
        issueListIfChanged(replica);
    }

    /**
     * The edition is drawn before the lead is confirmed, so that a deposed leader outranks no later change. Nobody hears of the list before it is on
     * this member's disk.
     */
    private void issueListIfChanged(Replica replica) throws IOException {
        Roster roster = seat.roster().orElseThrow();
        Group members = replica.settledMembers()
                .filter(settled -> !settled.isSameAs(roster.group()))
                .orElse(null);
        Draft drawn = draft;
        if (members == null) {
            draft = null;
        } else if (drawn == null
                || !drawn.run().equals(replica)
                || !drawn.list().group().equals(members)) {
            Roster next =
                    roster.changedTo(members, replica.group(), replica.reach().position());
            draft = lead.get()
                    .map(held -> new Draft(replica, next, held.confirm()))
                    .orElse(null);
        } else if (drawn.confirmation().isDone()) {
            draft = null;
            if (!drawn.confirmation().isCompletedExceptionally()) {
                store(seat.listing().choose(roster, drawn.list()));
                seat.learn(drawn.list());
            }
        }
    }

    private void store(Roster roster) throws IOException {
        folder.writeRoster(roster);
        stored = roster;
    }

    /** A full disk must not slow the other steps down. */
    private void tidyFolder() {
        try {
            Roster roster = seat.roster().orElse(null);
            if (roster != null && !roster.equals(stored) && copies.mayStore(roster)) {
                store(roster);
            }
            if (sinceRescan.elapsed().compareTo(RESCAN_EVERY) >= 0) {
                sinceRescan.reset().start();
                copies.rescan();
                copies.disownAbsentCopies();
                runner.replica()
                        .filter(run -> !marked && run.equals(caughtUp))
                        .ifPresent(run -> marked = copies.vouchFor(run.group()));
            }
            Optional<MemberStanding> leader = poller.last().leader().filter(node -> node.process() != process);
            if (leader.isPresent()) {
                witness.watch(leader.get());
            }
        } catch (IOException e) {
            report("it cannot keep its folder up to date: " + e.getMessage());
        }
    }

    private void stopEndedRun() {
        runner.stopIfEnded().ifPresent(cause -> report("it starts again from its disk, since " + cause));
    }

    private void report(String trouble) {
        if (!lastTrouble.equals(trouble)) {
            lastTrouble = trouble;
            LOG.warn("This node's part of the catalog is in trouble, and keeps trying: {}", trouble);
        }
    }

    private static boolean isAmong(List<Peer> nodes, MemberStanding own, Census census) {
        return nodes.stream()
                .anyMatch(node -> census.has(node, own::isOfSameNodeAs)
                        || Group.addressOf(node).equals(Group.addressOf(own.node())));
    }
}
