package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import org.reachline.explore.Assignment;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Stretches;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.transport.Peer;
import org.reachline.states.part.GraphManifest;
import org.slf4j.LoggerFactory;

/**
 * Takes a group of workers from one checkpoint to the counts. Used by the coordinator's thread.
 *
 * <p>The workers search with no barrier. They are brought to a consistent cut only to see whether the search is over, to
 * save a checkpoint, or to move shards.
 */
final class SearchController {
    private static final long HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A group that is fuller than this when one node runs out would gain little by equal parts. */
    private static final double MOST_UNEVEN_FILL = 0.75;

    private final SearchSession session;
    private final CheckOptions options;
    private final Parts parts;
    private final Crowding crowding;
    private final Poller poller;
    private final Balancer balancer;
    private final TeamPolicy team;
    private final CheckpointSpacing spacing;
    private final long startNanos;
    private final Set<SearchParty> formerOwners = new HashSet<>();
    private Progress.Phase phase = Progress.Phase.PREPARING;
    private boolean savedAtEnd;
    private boolean saveWanted;
    private boolean savedAsWanted;

    /** While shards move, one wave may count some of them twice. */
    private boolean moving;

    /** What lasts for the whole attempt. */
    record Parts(
            Waves waves,
            WorkerRoster roster,
            Checkpoints checkpoints,
            SearchTotals ledger,
            SearchControl handle,
            SpillPolicy spill,
            KeptStart kept,
            Finish finish) {}

    /** What follows the search. */
    interface Finish {
        void counted(CountedOwners owners);

        /** The search was told to stop at its first fault, and has met one. */
        void stopped();
    }

    /** The roster has a ready worker. */
    SearchController(
            SearchSession session, CheckOptions options, Parts parts, Manifest from, ShardMap map, Crowding crowding) {
        this.session = session;
        this.options = options;
        this.parts = parts;
        this.crowding = crowding;
        Optional<Stretches> stretches = session.space().stretches(from.encoding());
        balancer = new Balancer(
                session,
                session.space().under(from.encoding()),
                parts.roster().ready(),
                map,
                from.pendingWork(),
                stretches,
                crowding);
        team = new TeamPolicy(
                session, balancer, parts.handle(), TeamPolicy.suits(session, options, from, crowding, parts.spill()));
        poller = new Poller(
                session, parts.waves(), parts.roster(), parts.ledger(), () -> team.threads(phase), this::observe);
        startNanos = session.nanoTime();
        spacing = new CheckpointSpacing(parts.handle()::checkpointNanos, parts.handle()::expectsFaults, startNanos);
    }

    void start(Manifest from, ReaderPatience patience) {
        parts.waves().send(parts.roster().ready(), withPast(balancer.current()), _ -> {
            if (parts.kept().graph().isPresent()) {
                load(parts.kept().graph().orElseThrow());
            } else if (from.ranges().isEmpty()) {
                parts.waves().send(parts.roster().ready(), new WaveOrder.Begin(), _ -> search());
            } else {
                phase = Progress.Phase.RESTORING;
                restore(from, patience);
            }
        });
    }

    /** Takes the place of {@link #start} if the first map is built around some survivors. */
    void repair(RepairPlan plan) {
        phase = Progress.Phase.RESTORING;
        long sinceNanos = session.nanoTime();
        SearchRepair repair = new SearchRepair(session, parts, poller, plan, balancer.current());
        repair.start(last -> {
            long repairNanos = session.nanoTime() - sinceNanos;
            if (session.space().restoresSingleShards()) {
spacing.recordRepaired(repair.loadNanos(), repairNanos - repair.loadNanos(), plan.unsavedNanos(), session.nanoTime());
} else {
// No checkpoint would shorten the next repair, and the next has to write all states, which takes about as long as this one did.
spacing.recordRepaired(repairNanos, 0, 0, session.nanoTime());
}
            // The new owners are busy catching up, which says nothing of the balance. A move would also take about as
            // long again.
            balancer.adopt(last, repairNanos, parts.ledger().busyNanos());
            search();
        });
    }

    private WaveOrder.Assign withPast(WaveOrder.Assign assignment) {
        return assignment.after(parts.ledger().past(parts.roster().start()));
    }

    /** The parts are as good as a checkpoint, so none is saved. */
    private void load(GraphManifest graph) {
        phase = Progress.Phase.RESTORING;
        parts.waves()
                .send(
                        balancer.current().owners(),
                        new WaveOrder.LoadParts(graph),
                        _ -> poller.settle(status -> {
                            checkState(status.totalStates() == graph.states(), "a kept graph's counts do not add up");
                            listAndCount();
                        }));
    }

    private void restore(Manifest from, ReaderPatience patience) {
        FileDealer.load(from.files(), balancer.current().owners(), patience, parts.waves(), poller, status -> {
            checkState(status.totalStates() == from.states(), "a checkpoint's counts do not add up");
            CheckpointId restored = parts.checkpoints().basis().orElseThrow().pointer().id();
parts.ledger().noteContained(restored);
balancer.adopt(balancer.current(), 0, parts.ledger().busyNanos());
spacing.recordRestored(session.nanoTime());
parts.waves().send(balancer.current().owners(), new WaveOrder.Match(restored), _ -> search());
}); }

    private void search() {
        phase = Progress.Phase.SEARCHING;
        poller.poll(WaveOrder.Phase.EXPAND, status -> {
            if (options.failFast()
                    && !parts.ledger().faults(options.passedOver()).isEmpty()) {
                parts.finish().stopped();
            } else if (status.pendingMarkings() == 0 && parts.ledger().seemsSettled()) {
                poller.settle(cut -> {
                    if (cut.pendingMarkings() == 0) {
                        beginCounting();
                    } else {
                        search();
                    }
                });
            } else if (checkpointDue()) {
                save();
            } else {
                adjustGroup();
            }
        });
    }

    /** A worker has run out of memory. Returns how the group could make room by itself, if it could. */
    Optional<Crowding> roomOnOtherNodes() {
        List<Peer> group = memberNodes();
        int nodes = group.size();
        Progress progress = parts.handle().progress();
        // Thin sets show no pending work, however wide their frontier is.
        if (nodes == 1 || (!balancer.canSpread() && parts.kept().graph().isEmpty() && progress.showsChain())) {
            return Optional.empty();
        }
        if (crowding == Crowding.NONE
                && SearchParty.nodesOf(balancer.current().owners()).size() < nodes) {
            return Optional.of(Crowding.NEEDS_ALL_NODES);
        }
        double roomBytes = group.stream().mapToDouble(parts.roster()::roomBytes).sum();
        double fill = (double) progress.memoryBytes() / roomBytes;
        if (balancer.mayDealEqually() && fill < MOST_UNEVEN_FILL) {
            return Optional.of(Crowding.NEEDS_EQUAL_PARTS);
        }
        return Optional.of(Crowding.NEEDS_ALL_NODES).filter(_ -> crowding == Crowding.NONE && nodes > 2 && fill < 0.5);
    }

    /** Asks for a checkpoint as soon as can be, once. Returns whether that has been committed or given up. */
    boolean saveOutOfTurn() {
        saveWanted = true;
        return savedAsWanted && !parts.checkpoints().busy();
    }

    /** Does some work on a core of the owner's team, if that can spare one. Returns whether more can be done now. */
    boolean onCoreOfTeam(BooleanSupplier work) {
        boolean more = team.canLend(phase) && work.getAsBoolean();
        team.lend(more);
        return more;
    }

    private List<Peer> memberNodes() {
        return parts.handle().members().stream()
                .filter(member -> member.threads() > 0)
                .map(Assignment.Member::peer)
                .toList();
    }

    private void observe(WaveReport status) {
        balancer.observe(status, parts.ledger().busyNanos(), parts.handle().members());
        if (phase == Progress.Phase.SEARCHING && options.spread() == 0 && !parts.spill().spilling()) { balancer.observeGain(status.time().searchingNanos()); }
team.observe(status);
        spacing.observe(status.pendingMarkings());
        if (!moving) {
            parts.ledger().keepCount();
        }
        int useful = phase == Progress.Phase.SEARCHING
                ? balancer.usefulOwners()
                : balancer.current().owners().size();
        parts.handle().show(parts.ledger().progress(phase, team.usefulCores(phase, useful)));
        if (Arrays.stream(status.states()).anyMatch(states -> states > options.maxStates())
                && !moving
                && phase != Progress.Phase.RESTORING) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.STATE_LIMIT,
                    "more than " + options.maxStates() + " states, the limit that --max-states sets");
        }
    }

    private void adjustGroup() {
        WorkerRoster roster = parts.roster();
        boolean spread = options.spread() > 0 || parts.spill().spilling();
        if (!parts.checkpoints().busy()) {
            dismissUnwanted();
        }
        List<SearchParty> available = roster.within(parts.handle().members());
        if (team.staysTogether() && available.containsAll(balancer.current().owners())) {
            poller.afterPause(this::search);
            return;
        }
        boolean young =
                session.nanoTime() - startNanos < session.environment().limits().aloneNanos();
        if (spread || !young || available.isEmpty()) {
            roster.enlist(
                    parts.handle().members(),
                    spread || balancer.needsAllMembers()
                            ? Integer.MAX_VALUE
                            : Math.clamp(4L * balancer.usefulOwners() - 3, 1, Integer.MAX_VALUE),
                    () -> {});
        }
        if (parts.spill().spilling()) {
            adjustSpilledGroup(available);
            return;
        }
        List<SearchParty> wanted = balancer.choose(available, spread);
        if (!wanted.isEmpty()
                && !awaitsCheckpoint(wanted)
                && balancer.wantsSurvey(wanted, parts.ledger().busyNanos(), roster.anyJoining())) {
            survey(wanted);
        } else {
            poller.afterPause(this::search);
        }
    }

    /** Whether a move to some owners should wait, so that the checkpoint before it takes the place of a regular one. */
    private boolean awaitsCheckpoint(List<SearchParty> wanted) {
        return savesBeforeMove() && (parts.checkpoints().busy()
                        || (spacing.defersMove(session.nanoTime()) && !balancer.needsAllMembers()))
                && new HashSet<>(wanted).containsAll(balancer.current().owners());
    }

    private boolean savesBeforeMove() { return spacing.isDueBeforeMove() && session.space().restoresSingleShards(); }

/** A worker that has given all its shards away still holds their sets and caches, so a new one takes its place. */
    private void dismissUnwanted() {
        Set<SearchParty> staying =
                new HashSet<>(parts.roster().within(parts.handle().members()));
        staying.removeAll(formerOwners);
        formerOwners.clear();
        staying.addAll(balancer.current().owners());
        parts.roster().retain(staying);
    }

    private void adjustSpilledGroup(List<SearchParty> available) {
        WaveOrder.Assign current = balancer.current();
        long states = parts.ledger().heldStates();
        boolean mayWait = available.containsAll(current.owners());
        boolean due =
                available.size() > current.owners().size() || parts.spill().divisionDue(states, available.size());
        if (available.isEmpty() || parts.roster().anyJoining() || (mayWait && !(due && balancer.waited()))) {
            poller.afterPause(this::search);
            return;
        }
        divideByBits(available, this::search);
    }

    private void divideByBits(List<SearchParty> owners, Runnable then) {
        WaveOrder.Assign current = balancer.current();
        long states = parts.ledger().heldStates();
        parts.waves().send(current.owners(), new WaveOrder.Survey(balancer.sampleSize(owners.size())), status -> {
            ShardMap map = parts.spill().divide(status.notesOf(Note.Surveyed.class), states, owners.size());
            move(new WaveOrder.Assign(current.epoch() + 1, owners, map), then);
        });
    }

    private void survey(List<SearchParty> wanted) {
        WaveOrder.Survey order = new WaveOrder.Survey(balancer.sampleSize(wanted.size()));
        parts.waves()
                .send(
                        balancer.current().owners(),
                        order,
                        status -> balancer.propose(
                                        wanted,
                                        status.notesOf(Note.Surveyed.class),
                                        parts.ledger().busyNanos(),
                                        parts.roster()::roomBytes)
                                .ifPresentOrElse(this::moveAndSearch, this::search));
    }

    private void moveAndSearch(WaveOrder.Assign assignment) {
        if (!savesBeforeMove() || parts.checkpoints().busy()) {
            move(assignment, this::search);
            return;
        }
        beginSaving(
                false,
                (checkpoint, heldNanos) -> poller.settle(_ -> {
                    recordSaved(session.nanoTime() - heldNanos);
                    move(
                            assignment,
                            () -> parts.waves()
                                    .send(assignment.owners(), new WaveOrder.Match(checkpoint), _ -> search()));
                }));
    }

    private void move(WaveOrder.Assign assignment, Runnable then) {
        long heldNanos = session.nanoTime();
        poller.settle(before -> {
            moving = true;
            formerOwners.addAll(balancer.current().owners());
            parts.waves()
                    .send(
                            parts.roster().ready(),
                            withPast(assignment),
                            _ -> poller.settle(after -> {
                                moving = false;
                                checkState(
                                        Arrays.equals(before.states(), after.states()), "states were lost in a move");
                                balancer.adopt(
                                        assignment,
                                        session.nanoTime() - heldNanos,
                                        parts.ledger().busyNanos());
                                then.run();
                            }));
        });
    }

    private boolean checkpointDue() {
        List<SearchParty> owners = balancer.current().owners();
        boolean alone = session.isAlone(owners);
        boolean spread = SearchParty.nodesOf(owners).size() > 1;
        return !parts.checkpoints().busy()
                && (parts.handle().suspending()
                        || (saveWanted && !savedAsWanted)
                        || spacing.isDue(alone, spread, session.nanoTime()));
    }

    private void save() {
        boolean handingOver = parts.handle().suspending();
        beginSaving(handingOver, (_, heldNanos) -> {
            if (!handingOver && !parts.spill().spilling() && balancer.ownersRunFreely()) {
                searchWhileWriting(session.nanoTime() - heldNanos);
                return;
            }
            poller.settle(_ -> {
                recordSaved(session.nanoTime() - heldNanos);
                if (handingOver) {
                    handOver();
                } else {
                    poller.poll(WaveOrder.Phase.EXPAND, _ -> poller.afterPause(this::search));
                }
            });
        });
    }

    /** Once every owner has begun its part of a checkpoint, gives that and the time from which it has held the search up. */
    private void beginSaving(boolean handingOver, ObjLongConsumer<CheckpointId> then) {
        parts.checkpoints().announce();
        long askedNanos = session.nanoTime();
        poller.settle(_ -> {
            // Until the cut, the workers took in their batches. That costs nothing more unless they had to load for it.
            long heldNanos = parts.spill().spilling() ? askedNanos : session.nanoTime();
            savedAsWanted = saveWanted;
            List<SearchParty> owners = balancer.current().owners();
            Manifest manifest = parts.ledger()
                    .cut(
                            parts.spill().spilling()
                                    ? new byte[0]
                                    : balancer.current().map().function(),
                            handingOver);
            parts.ledger().expectWriters(owners.size());
            WaveOrder.Save order = parts.checkpoints().begin(manifest, balancer.current());
            CheckpointId checkpoint = new CheckpointId(session.attempt(), order.checkpoint());
            parts.ledger().noteContained(checkpoint);
            parts.waves().send(owners, order, _ -> then.accept(checkpoint, heldNanos));
        });
    }

    /** Every owner has begun its part, and takes in nothing until that is written. So each may go on as soon as its own is. */
    private void searchWhileWriting(long orderingNanos) {
        poller.poll(WaveOrder.Phase.EXPAND, _ -> {
            if (parts.ledger().anyWriting()) {
                poller.afterPause(() -> searchWhileWriting(orderingNanos));
            } else {
                recordSaved(orderingNanos
                        + parts.ledger().writingNanos()
                                / balancer.current().owners().size());
                poller.afterPause(this::search);
            }
        });
    }

    private void recordSaved(long heldNanos) {
        spacing.recordSaved(heldNanos, session.nanoTime());
        LoggerFactory.getLogger(SearchController.class).debug("held {} ms for a checkpoint", heldNanos / 1_000_000);
    }

    private void handOver() {
        if (!parts.checkpoints().busy() || spacing.sinceSavedNanos(session.nanoTime()) > HANDOVER_NANOS) {
            throw new InterruptedAttemptException("suspended");
        }
        poller.poll(WaveOrder.Phase.HOLD, _ -> poller.afterPause(this::handOver));
    }

    private boolean savesBeforeCount() {
        return !savedAtEnd
                && !parts.checkpoints().busy()
                && spacing.isDueBeforeCount(!session.space().task().claims().isEmpty(), session.nanoTime());
    }

    private void beginCounting() {
        if (savesBeforeCount()) {
            savedAtEnd = true;
            save();
        } else if (options.keepGraph() || parts.kept().isLost()) {
            parts.waves().send(balancer.current().owners(), new WaveOrder.KeepParts(), _ -> listAndCount());
        } else {
            listAndCount();
        }
    }

    private void listAndCount() {
        List<SearchParty> owners = balancer.current().owners();
        if (parts.spill().spilling()
                && owners.size() > 1
                && balancer.current().map().function().length == 0) {
            // States that were only loaded are still divided by a hash, so nearly every step backwards would leave its
            // slice.
            divideByBits(owners, this::listAndCount);
        } else if (options.reuse()) {
            parts.waves()
                    .send(
                            owners,
                            parts.handle().wantsMarkings()
                                    ? ListingLimits.ifPossible(owners.size())
                                    : ListingLimits.ifCheap(parts.ledger().busyNanos(), owners.size()),
                            _ -> count());
        } else {
            count();
        }
    }

    private void count() {
        phase = Progress.Phase.COUNTING;
        poller.poll(WaveOrder.Phase.COUNT, _ -> {
            if (parts.ledger().counted() == balancer.current().owners().size()) {
                parts.ledger()
                        .shares(session.space().task().model())
                        .forEach(share -> options.checkCount(share.states()));
                phase = Progress.Phase.JUDGING;
                parts.handle()
                        .showCounted(
                                parts.ledger().keptGraph(session.space().task().model()));
                parts.finish()
                        .counted(new CountedOwners(
                                parts,
                                poller,
                                balancer.current(),
                                session.space().searchesBackward()));
            } else {
                poller.afterPause(this::count);
            }
        });
    }
}
