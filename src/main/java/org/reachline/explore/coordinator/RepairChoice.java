package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.shard.StateSpace;

/**
 * Chooses where the lost shards of a search come from: from the newest checkpoint as far as that can be read at once and saves time, and else from nothing.
 * Holders are waited for only if the survivors cannot do without them.
 *
 * @param patience for those holders
 */
record RepairChoice(StateSpace space, Muster muster, Optional<Checkpoints.Saved> newest, ReaderPatience patience) {
    /** To load a whole checkpoint takes as long as to make about a quarter of its states again. */
    private static final double WORTH_GOING_BACK = 4.0 / 3;

    /**
     * One holder takes about this long for each packed state of a lost owner, and all wait for it. If the group finds the lost states again as
     * soon, it loads none. It then also keeps its whole history, with which it needs no checkpoint at a later loss, however many copies that takes.
     */
    private static final double NANOS_TO_SERVE_STATE = 250;

    /** Returns the best use of the survivors, or nothing if the search should rather do without their tables. */
    Optional<RepairPlan> choose() {
        ReaderPatience none = new ReaderPatience(0, List.of(), patience.absentMillis());
        Optional<RepairPlan> possible = muster.survivorsFor(null)
                .filter(survivors -> survivors.areIntact() || survivors.recallStart())
                .map(survivors -> new RepairPlan(survivors, Optional.empty(), false, new BitSet(), none, false));
        return possible.filter(plan -> needsNoLoad(plan.survivors())
                        && !isWellBehind(plan.survivors(), 1 - plan.survivors().lostPart(), none))
                .or(() -> onward(none, possible.isEmpty()))
                .or(() -> possible.filter(plan -> !isWellBehind(plan.survivors(), 1, none)))
                .or(() -> rollback(none))
                .or(() -> onward(patience, true).filter(_ -> possible.isEmpty()))
                .or(() -> rollback(patience).filter(_ -> possible.isEmpty()));
    }

    private boolean needsNoLoad(SurvivingOwners survivors) {
        Manifest kept = survivors.asCheckpoint();
        double lost = survivors.lostPart();
        boolean quick = lost * (double) kept.busyNanos() < NANOS_TO_SERVE_STATE * (double) kept.states();
        return !space.refiresFromTables() && (survivors.areIntact() || (lost > 0 && quick));
    }

    /** Returns the plan in which the survivors keep all their states, and the lost shards are loaded. */
    private Optional<RepairPlan> onward(ReaderPatience waiting, boolean needed) {
        return newest.map(saved -> saved.pointer().id())
                .flatMap(id -> muster.survivorsFor(id)
                        .filter(survivors -> space.refiresFromTables() || survivors.recall(id))
                        .flatMap(survivors -> survivors
                                .lackOf(id)
                                .map(lack -> new RepairPlan(survivors, newest, false, lack, waiting, needed)))
                        .flatMap(plan -> space.refiresFromTables()
                                ? plan.without(space, plan.unreachableFiles(space))
                                : Optional.of(plan).filter(this::isAtHand)));
    }

    private Optional<RepairPlan> rollback(ReaderPatience waiting) {
        return newest.filter(_ -> !space.refiresFromTables())
                .flatMap(saved -> muster.survivorsAt(saved.pointer().id()))
                .map(survivors -> new RepairPlan(survivors, newest, true, new BitSet(), waiting, true))
                .filter(this::isAtHand);
    }

    private boolean isAtHand(RepairPlan plan) {
        return plan.unreachableFiles(space).isEmpty();
    }

    /** Compares their states with some part of the checkpoint's. A search that has started again under another encoding is ahead of its earlier checkpoints, whatever they hold. */
    private boolean isWellBehind(SurvivingOwners survivors, double part, ReaderPatience waiting) {
        Manifest kept = survivors.asCheckpoint();
        return newest.map(Checkpoints.Saved::manifest)
                .filter(saved -> part * (double) saved.states() > WORTH_GOING_BACK * (double) kept.states()
                        && (Arrays.equals(saved.encoding(), kept.encoding()) || saved.busyNanos() > kept.busyNanos())
                        && saved.files().stream().allMatch(waiting::mayReach))
                .isPresent();
    }
}
