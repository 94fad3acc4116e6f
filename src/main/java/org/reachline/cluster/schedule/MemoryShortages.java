package org.reachline.cluster.schedule;

import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import org.reachline.check.Failures;
import org.reachline.check.RunRole;
import org.reachline.cluster.policy.MemoryRemedies;
import org.reachline.cluster.protocol.LeaderOrder;

/** Gathers the facts by which a run's {@link MemoryRemedies} choose, and tells attempts whether they may go to disk. */
final class MemoryShortages {
    /** An attempt that has never held this part of its node's memory is not what filled it. */
    private static final int OWN_DOING_DIVISOR = 4;

    private final Fleet fleet;
    private final Collection<Attempt> underWay;
    private final LongSupplier clockMillis;

    MemoryShortages(Fleet fleet, Collection<Attempt> underWay, LongSupplier clockMillis) {
        this.fleet = fleet;
        this.underWay = underWay;
        this.clockMillis = clockMillis;
    }

    /** Takes an attempt that has run out of memory, and tells whether its run has more to try. */
    boolean findsRemedy(Attempt attempt, String cause) {
        boolean excused = !fleet.local
                && Failures.isFullHeap(cause)
                && kindOf(attempt) != MemoryRemedies.RunKind.LONG_SHOT
                && fleet.heapTrials.excuse(attempt, clockMillis.getAsLong());
        return excused || findsMoreMemory(attempt);
    }

    private boolean findsMoreMemory(Attempt attempt) {
        Run run = attempt.run;
        MemoryRemedies remedies = run.retries.memory;
        run.diskFailedIt |= remedies.maySpill();
        Attempt.Occupancy occupancy = attempt.occupancy();
        // It needs more than the nodes that held its states, or if that has failed before, than all that it had.
        List<WorkerHost> filled = run.hasLackedMemory() ? occupancy.hosts() : occupancy.holders();
        MemoryRemedies.Shortage shortage = new MemoryRemedies.Shortage(
                kindOf(attempt),
                filled.size(),
                WorkerHost.coresOf(filled),
                attempt.progress.states(),
                (fleet.local ? !attempt.maySpill : occupancy.shared()) && mayHaveMoreAlone(attempt),
                !fleet.local && attempt.crowded,
                couldHaveMoreNodes(attempt));
        run.didWithoutMissingNodes |= !shortage.moreToBeHad() && fleet.awaitsNodes(clockMillis.getAsLong());
        if (fleet.local) {
            // An attempt that was alone has had the disk already.
            remedies.allowSpilling();
        } else if (run.spread() > 0 && run.retries.keepsBreaking()) {
            // It was left one node. It tries its links again, and goes to disk if they still break.
            run.retries.forgetBreaks();
            remedies.allowSpilling();
        }
        return remedies.next(shortage);
    }

    /** Proofs that have filled the memory themselves would only do so again, and they have their node to themselves once at most. */
    private static boolean mayHaveMoreAlone(Attempt attempt) {
        return !attempt.run.task.spec.decides()
                || (!attempt.run.hasLackedMemory()
                        && (attempt.crowded
                                || attempt.mostBytes < attempt.coordinator().memoryBytes() / OWN_DOING_DIVISOR));
    }

    /** Takes an attempt that has met a limit, as the disk has some. Tells whether it went there for want of nodes that it can still have. */
    boolean wentToDiskTooSoon(Attempt attempt) {
        Run run = attempt.run;
        boolean firstOnDisk = run.retries.maySpill() && !run.diskFailedIt;
        run.diskFailedIt |= firstOnDisk;
        return firstOnDisk
                && (run.didWithoutMissingNodes ? couldHaveMoreNodes(attempt) : couldHaveLargerNodes(attempt));
    }

    /** In a local check, an attempt that is alone has all the memory that it can get, so it need not fail before it goes to disk. */
    boolean maySpill(Attempt attempt) {
        if (!fleet.local) {
            return attempt.run.retries.maySpill();
        }
        if (underWay.size() > 1) {
            attempt.accompaniedUntilMillis = clockMillis.getAsLong() + Attempt.CLEARING_MILLIS;
        }
        return clockMillis.getAsLong() >= attempt.accompaniedUntilMillis;
    }

    /** Tells the attempts for which {@link #maySpill} has changed. */
    void reviewSpilling() {
        for (Attempt attempt : fleet.local ? underWay : List.<Attempt>of()) {
            if (attempt.maySpill != maySpill(attempt)) {
                attempt.maySpill = !attempt.maySpill;
                attempt.coordinator().send(new LeaderOrder.AllowSpilling(attempt.number, attempt.maySpill));
            }
        }
    }

    /** It could, until it has had all the present nodes that it may have, and no others are expected back. */
    private boolean couldHaveMoreNodes(Attempt attempt) {
        Run run = attempt.run;
        int nodes = attempt.occupancy().hosts().size();
        boolean nodesMissing = run.awaitsNodes(fleet, clockMillis.getAsLong());
        return run.mayTakeMoreNodes()
                ? nodesMissing || nodes < run.roomyAmong(fleet.largestGroup()).size()
                : nodes < (nodesMissing ? run.spread() : run.fullSpread(fleet)) || couldHaveLargerNodes(attempt);
    }

    private boolean couldHaveLargerNodes(Attempt attempt) {
        long leastBytes = attempt.run.leastNodeBytes(fleet, clockMillis.getAsLong());
        return attempt.hosts().stream().anyMatch(host -> host.memoryBytes() < leastBytes)
                || attempt.run.awaitsLargerNode(fleet, clockMillis.getAsLong());
    }

    private MemoryRemedies.RunKind kindOf(Attempt attempt) {
        Run run = attempt.run;
        // Deciders can use neither the disk nor further nodes.
        if (run.task.spec.decides() && !couldHaveLargerNodes(attempt)) {
            return MemoryRemedies.RunKind.RIVAL;
        }
        if (run.composes() && run.task.race != null) {
            return run.lane > RunRole.COMPOSITION.lane()
                    ? MemoryRemedies.RunKind.LONG_SHOT
                    : MemoryRemedies.RunKind.RIVAL;
        }
        return attempt.searched.showsChain() && attempt.searched.usefulCores() == 1
                ? MemoryRemedies.RunKind.CHAIN
                : MemoryRemedies.RunKind.ORDINARY;
    }
}
