package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Stretches;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.states.part.GraphManifest;
import org.slf4j.LoggerFactory;

/** Gathers the workers for each start of an attempt's search, and hands them to a new {@link SearchController}. Used by the coordinator's thread. */
final class SearchStarts {
    private final SearchSession session;
    private final Actor coordinator;
    private final CheckOptions options;
    private final SearchController.Parts parts;
    private final CheckpointChooser recovery;
    private final Scouting scouting;
    private final EncodingContest contest;
    private final BooleanSupplier wanted;

    /** What the next start must do to make room. */
    Crowding crowding = Crowding.NONE;

    private @Nullable SearchController controller;

    /** {@code wanted} tells whether the attempt still has a use for a search. */
    SearchStarts(
            SearchSession session,
            Actor coordinator,
            CheckOptions options,
            SearchController.Parts parts,
            CheckpointChooser recovery,
            Scouting scouting,
            EncodingContest contest,
            BooleanSupplier wanted) {
        this.session = session;
        this.coordinator = coordinator;
        this.options = options;
        this.parts = parts;
        this.recovery = recovery;
        this.scouting = scouting;
        this.contest = contest;
        this.wanted = wanted;
    }

    /** Returns that of the latest start. */
    Optional<SearchController> controller() {
        return Optional.ofNullable(controller);
    }

    /** Goes on with the tables that a fault has left, if that is better than a start without them. */
    void afterFault() {
        Runnable doWithout = () -> parts.roster().dismissAll(this::startWithoutTables);
        parts.roster().muster(parts.handle().members(), muster -> {
            LoggerFactory.getLogger(SearchStarts.class)
                    .debug(
                            "{} of {} workers have kept tables",
                            muster.reports().size(),
                            muster.workers().size());
            if (muster.survivorsFor(null)
                    .filter(SurvivingOwners::lackSeveralNodes)
                    .isPresent()) {
                parts.checkpoints().noteSeveralLost();
            }
            recovery.planRepair(muster, plan -> plan.ifPresentOrElse(this::repair, doWithout));
        });
    }

    /** Starts from the newest usable checkpoint, else from a kept graph, else from the entries. */
    void startWithoutTables() {
        Runnable start = () -> recovery.findNewest(this::startFrom);
        if (parts.checkpoints().committed().isEmpty()) {
            parts.kept().lookUp(coordinator, options, start);
        } else {
            start.run();
        }
    }

    void startFrom(Manifest manifest) {
        if (!wanted.getAsBoolean()) {
            return;
        }
        if (manifest.ranges().isEmpty()
                && parts.kept().graph().map(GraphManifest::ofZones).orElse(true)) {
            byte[] suiting = session.space()
                    .encodingFor(
                            parts.kept().graph().isEmpty() ? options : options.keepingGraph(CheckOptions.Method.ZONES),
                            manifest.encoding());
            if (!Arrays.equals(suiting, manifest.encoding())) {
                startFrom(Manifest.empty(suiting));
                return;
            }
        }
        prepare(manifest, !manifest.ranges().isEmpty());
        Optional<Integer> planned = parts.kept()
                .graph()
                .map(_ -> parts.kept().owners())
                .or(() -> session.space().stretches(manifest.encoding()).map(Stretches::usefulOwners));
        int useful = planned.orElseGet(
                () -> session.space().under(manifest.encoding()).usefulOwners(manifest.pendingWork()));
        parts.handle().show(parts.ledger().progress(Progress.Phase.PREPARING, useful));

        boolean oneOwner = TeamPolicy.suits(session, options, manifest, crowding, parts.spill())
                && TeamPolicy.isOneNode(session, parts.handle().members());
        int workers = options.spread() > 0
                        || crowding != Crowding.NONE
                        || (!manifest.ranges().isEmpty() && !oneOwner)
                ? Integer.MAX_VALUE
                : planned.orElse(manifest.ranges().isEmpty() ? useful : 1);
        parts.roster()
                .enlist(
                        parts.handle().members(),
                        workers,
                        () -> newController(manifest, FirstMap.of(session, parts, manifest, crowding))
                                .start(manifest, recovery.patience()));
    }

    private void repair(RepairPlan plan) {
        if (!wanted.getAsBoolean()) {
            return;
        }
        SurvivingOwners survivors = plan.survivors();
        Manifest manifest = plan.rollsBack() ? plan.checkpoint().orElseThrow().manifest() : survivors.asCheckpoint();
        parts.checkpoints().keepLogs(survivors.logs());
        parts.roster().retain(Set.copyOf(survivors.workers()));
        prepare(manifest, true);
        parts.handle().show(parts.ledger().progress(Progress.Phase.RESTORING, survivors.formerOwners()));
        parts.roster()
                .enlist(
                        parts.handle().members(),
                        options.spread() > 0 ? Integer.MAX_VALUE : plan.mostOwners(session.space()),
                        () -> newController(
                                        manifest,
                                        plan.deal(
                                                session.space(), parts.roster().ready()))
                                .repair(plan));
    }

    private void prepare(Manifest manifest, boolean hasStates) {
        parts.roster()
                .equip(
                        manifest.encoding(),
                        parts.spill().begin(parts.handle().members()),
                        session.space().under(manifest.encoding()).tuning().outrunsPaths());
        parts.ledger()
                .continueFrom(
                        manifest, session.space().under(manifest.encoding()).countsZones());
        scouting.allow(!parts.spill().spilling(), hasStates);
        contest.begin();
    }

    private SearchController newController(Manifest from, ShardMap map) {
        controller = new SearchController(session, options, parts, from, map, crowding);
        return controller;
    }
}
