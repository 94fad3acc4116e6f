package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.LoadProgress;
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

    /** A group that is fuller than this when one node runs out would gain little by equal parts. */
    private static final double MOST_UNEVEN_FILL = 0.75;

    private final SearchSession session;
    private final CheckOptions options;
    private final Parts parts;
    private final Crowding crowding;
    private final Poller poller;
    private final Balancer balancer;
    private final TeamPolicy team;
    private final SearchSaves saves;
    private final Regrouping regrouping;
    private Progress.Phase phase = Progress.Phase.PREPARING;

    /** What lasts for the whole attempt. */
    record Parts(
            Waves waves,
            WorkerRoster roster,
            Checkpoints checkpoints,
            SearchTotals ledger,
            SearchControl handle,
            SpillPolicy spill,
            KeptStart kept,
            Finish finish) {
        /** Adds to an assignment what its owners should remember of the search so far. */
        WaveOrder.Assign withPast(WaveOrder.Assign assignment) {
            return assignment.after(ledger.past(roster.start()));
        }
    }

    /** What follows the search. */
    interface Finish {
        void counted(CountedOwners owners);

        /** The search was told to stop at its first fault, and has met one. */
        void stopped();

        /** A rollback has left the tables unfit for anything. */
        void spoilt();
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
        saves = new SearchSaves(session, parts, poller, balancer, this::search);
        regrouping = new Regrouping(session, options, parts, poller, balancer, team, saves, this::search);
    }

    void start(Manifest from, ReaderPatience patience) {
        if (!from.ranges().isEmpty()) {
            parts.ledger().noteContained(basis());
        }
        parts.waves().send(parts.roster().ready(), parts.withPast(balancer.current()), _ -> {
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
        Consumer<SearchRepair> goOn = repair -> {
            saves.saveNoFewerThan(repair.statesStillSaved());
            if (plan.rollsBack()) {
                saves.spacing.recordRolledBack(session.nanoTime());
            } else if (session.space().refiresFromTables()) {
                saves.spacing.recordRepaired(
                        repair.loadNanos(),
                        repair.nanos() - repair.loadNanos(),
                        plan.unsavedNanos(),
                        session.nanoTime());
            } else {
                // Its checkpoints still add only what is new.
                saves.spacing.recordRepaired(0, 0, plan.unsavedNanos(), session.nanoTime());
            }
            // The new owners are busy catching up, which says nothing of the balance. A move would also take about as
            // long again.
            balancer.adopt(repair.assignment(), repair.nanos(), parts.ledger().busyNanos());
            search();
        };
        new SearchRepair(session, parts, poller, plan, balancer.current(), goOn).start();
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
        List<SearchParty> owners = balancer.current().owners();
        CheckpointId restored = basis();
        long sinceNanos = session.nanoTime();
        boolean outlastsFaults = !parts.spill().spilling() && !session.isAlone(owners);
        Consumer<WaveReport> goOn = status -> {
            checkState(status.totalStates() == from.states(), "a checkpoint's counts do not add up");
            LoggerFactory.getLogger(SearchController.class)
                    .debug("loaded {} states in {} ms", from.states(), (session.nanoTime() - sinceNanos) / 1_000_000);
            saves.spacing.recordRestored(session.nanoTime());
            balancer.adopt(balancer.current(), 0, parts.ledger().busyNanos());
            parts.waves().send(owners, new WaveOrder.Match(restored), _ -> search());
        };
        new CheckpointLoad(parts, poller, owners, patience, true, outlastsFaults ? restored : null)
                .start(
                        new SavedFiles(session.space(), from, false),
                        List.of(LoadProgress.of(ShardMap.allShards(), 0)),
                        goOn);
    }

    private CheckpointId basis() {
        return parts.checkpoints().basis().orElseThrow().pointer().id();
    }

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
            } else if (saves.checkpointDue()) {
                saves.save();
            } else {
                regrouping.adjust();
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

    /** See {@link SearchSaves#saveOutOfTurn}. */
    boolean saveOutOfTurn() {
        return saves.saveOutOfTurn();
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
        if (phase == Progress.Phase.SEARCHING
                && options.spread() == 0
                && !parts.spill().spilling()) {
            balancer.observeGain(status.time().searchingNanos());
        }
        team.observe(status);
        saves.spacing.observe(status.pendingMarkings());
        if (!regrouping.isMoving()) {
            parts.ledger().keepCount();
        }
        int useful = phase == Progress.Phase.SEARCHING
                ? balancer.usefulOwners()
                : balancer.current().owners().size();
        parts.handle().show(parts.ledger().progress(phase, team.usefulCores(phase, useful)));
        if (Arrays.stream(status.states()).anyMatch(states -> states > options.maxStates())
                && !regrouping.isMoving()
                && phase != Progress.Phase.RESTORING) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.STATE_LIMIT,
                    "more than " + options.maxStates() + " states, the limit that --max-states sets");
        }
    }

    private void beginCounting() {
        if (saves.saveBeforeCount()) {
            return;
        }
        if (options.keepGraph() || parts.kept().isLost()) {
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
            regrouping.divideByBits(owners, this::listAndCount);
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
