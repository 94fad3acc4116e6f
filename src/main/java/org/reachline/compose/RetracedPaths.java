package org.reachline.compose;

import com.google.common.math.LongMath;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * Finds paths from an entry with a {@link CountRetracer}. The count's own history has only its turns, which may be too few, and none of
 * the configurations that came from the store. So it counts again with many milestones, and only as far as the goals need.
 */
final class RetracedPaths {
    private static final long FIRST_RECOUNT_WORK = 1_000_000;
    private static final int RECOUNT_GROWTH = 16;
    private static final int RECOUNT_PER_WORK = 4;
    private static final int FIRST_THRIFT = 8;

    private final SymbolicTask task;
    private final LongSupplier countWork;
    private CountHistory coarse;
    private boolean coarseHasGaps;
    private CountHistory aimed;
    private long aimedWork;
    private CountHistory fine;
    private long recountWork = FIRST_RECOUNT_WORK;
    /** Divides the work for the coarse history. Each failure doubles it. */
    private long thrift = FIRST_THRIFT;

    /** {@code countWork} gives what the whole count costs without the store. */
    RetracedPaths(SymbolicTask task, CountHistory coarse, LongSupplier countWork) {
        this.countWork = countWork;
        aimed = new CountHistory(task.forest, false);
        this.task = task;
        this.coarse = coarse;
        fine = new CountHistory(task.forest, true);
    }

    /** Hears that a configuration came from the store, without its turns. */
    void noteGap() {
        coarseHasGaps = task.modes.size() > 1;
    }

    /**
     * Returns the end of a path, if it finds one in the histories that it has. It may tidy the forest.
     *
     * @param exact see {@link CountRetracer#find}
     * @param work what one stretch of the way back may take
     */
    Optional<Visit> find(ToIntFunction<SymbolicConfiguration> goal, boolean exact, long work) {
        if (fine.meets(task, goal)) {
            return CountRetracer.find(task, fine, goal, exact, work);
        }
        Optional<Visit> end =
                coarse.canGuide() ? CountRetracer.find(task, coarse, goal, exact, work / thrift) : Optional.empty();
        thrift = end.isPresent() ? thrift : LongMath.saturatedMultiply(thrift, 2);
        return end;
    }

    /** Does the same, and first counts as far as the goal if a few times this work does that. */
    Optional<Visit> findByCounting(ToIntFunction<SymbolicConfiguration> goal, boolean exact, long work) {
        return findByAiming(goal, exact, work).or(() -> findByRecounting(goal, exact, work));
    }

    /**
     * Stored states mostly need paths into one product, which an edit has broken. So a count makes for its goal, and serves the next goals
     * that it meets. Once such counts have cost half of a whole one, that is made instead.
     */
    private Optional<Visit> findByAiming(ToIntFunction<SymbolicConfiguration> goal, boolean exact, long work) {
        if (coarseHasGaps && !aimed.meets(task, goal) && 2 * aimedWork <= countWork.getAsLong()) {
            long begun = task.forest.meter.work();
            aimed.close();
            aimed = new CountHistory(task.forest, false);
            task.trace(() -> Reachability.recountTowards(task, aimed, goal));
            aimedWork += task.forest.meter.work() - begun;
        }
        return aimed.meets(task, goal)
                ? CountRetracer.find(task, aimed, goal, exact, work / FIRST_THRIFT)
                : Optional.empty();
    }

    private Optional<Visit> findByRecounting(ToIntFunction<SymbolicConfiguration> goal, boolean exact, long work) {
        boolean hasMilestones =
                task.modes.size() > 1 || task.modes.getFirst().dynamics().timed();
        while (hasMilestones
                && !fine.meets(task, goal)
                && !fine.isForgotten()
                && recountWork / RECOUNT_PER_WORK < work) {
            fine.close();
            fine = new CountHistory(task.forest, true);
            task.trace(() -> Reachability.recount(task, fine, recountWork));
            recountWork = LongMath.saturatedMultiply(recountWork, RECOUNT_GROWTH);
        }
        if (coarseHasGaps && !fine.meets(task, goal)) {
            coarseHasGaps = false;
            aimed.close();
            aimed = new CountHistory(task.forest, false);
            coarse.close();
            coarse = new CountHistory(task.forest, false);
            task.trace(() -> Reachability.recount(task, coarse, Long.MAX_VALUE));
            thrift = FIRST_THRIFT;
            return find(goal, exact, work);
        }
        return fine.meets(task, goal) ? find(goal, exact, work) : Optional.empty();
    }

    /** Returns one of some moments to which a path is easy to find, if it knows one. */
    Optional<Visit> easiestOf(TaskSet set) {
        if (fine.meets(task, set::in)) {
            return Optional.of(fine.oldest(task, set::in));
        }
        return coarse.canGuide() ? Optional.of(coarse.oldest(task, set::in)) : Optional.empty();
    }
}
