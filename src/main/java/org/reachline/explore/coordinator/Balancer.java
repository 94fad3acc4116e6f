package org.reachline.explore.coordinator;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.reachline.explore.group.Group;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Counts;
import org.reachline.explore.message.Layout;
import org.reachline.explore.message.Note;
import org.reachline.explore.table.Shape;

/**
 * Decides who owns the states. A narrow graph stays on one worker and a wide one is spread over all, by as few of a
 * state's lowest bits as share it out evenly, and in proportion to the workers' speed. Used by the coordinator's
 * thread.
 *
 * <p>New weights move few states. Any other change sends every state again, so states are gathered only once being
 * spread has wasted as much time. Nothing else changes while the frontier is running out.
 */
final class Balancer {
    private static final int SAMPLE_STATES = 1 << 14;
    private static final int NETWORK_WIDTH_FACTOR = 8;

    private static final long RESTORE_NANOS_PER_STATE = 80;
    private static final long MIN_WASTE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long EARLY_STATES_PER_OWNER = 1 << 19;
    private static final int WORTHWHILE_BITS = 3;
    private static final double LEAST_SHARE_OF_WIDEST = 0.75;
    private static final double MAX_SKEW = 1.4;
    private static final double MAX_SLOWNESS = 1.2;

    private final Group group;
    private final Shape shape;
    private final long wideStates;
    private final long soloStates;
    private Layout layout;
    private int leastOwnerBits = 1;
    private long narrowSinceNanos;
    private long widestStates;
    private long surveyedStates;
    private long timingNanos;
    private long exploringSinceNanos;
    private long patienceNanos = MIN_WASTE_NANOS;

    /** The first layout has this epoch, and uses every worker if {@code spread} is set or the checkpoint is large. */
    Balancer(Session session, Shape shape, Manifest base, boolean spread, int epoch) {
        this.shape = shape;
        group = session.group();
        timingNanos = session.environment().limits().timingNanos();
        int wide = session.environment().limits().wideStates();
        wideStates = (long) wide * (group.nodes() > 1 ? NETWORK_WIDTH_FACTOR : 1) + (long) wide / 16 * group.workers();
        // Only other nodes bring more memory.
        soloStates = group.nodes() == 1
                ? Long.MAX_VALUE
                : session.environment().memory().limitBytes() / 8 / shape.bytes();
        int owners = spread || base.states() >= 4 * wideStates ? group.workers() : 1;
        layout = new Layout(epoch, Math.min(base.ownerBits(), shape.stateBits()), equalWeights(owners), false);
    }

    Layout layout() {
        return layout;
    }

    /** Returns how many states each of this many workers should add to a survey. */
    int sampleStates(int workers) {
        return Math.ceilDiv(SAMPLE_STATES, workers);
    }

    /** Starts the clocks of a layout that has just been restored. */
    void exploringFrom(long nowNanos) {
        exploringSinceNanos = nowNanos;
        narrowSinceNanos = nowNanos;
    }

    /** Takes note of each poll's counts. */
    void observe(Counts counts, long nowNanos) {
        widestStates = Math.max(widestStates, counts.open());
        if (counts.open() > wideStates / 8) {
            narrowSinceNanos = nowNanos;
        }
    }

    /** Whether these counts suggest that another layout would be faster. */
    boolean wantsSurvey(Counts counts, long nowNanos) {
        if (layout.owners() == 1) {
            return group.workers() > 1
                    && (counts.visited() > soloStates
                            || (counts.frontier() >= wideStates
                                    && counts.visited() >= 4 * wideStates
                                    && counts.visited() >= 2 * surveyedStates));
        }
        return staysNarrow(counts, nowNanos) || counts.visited() >= Math.max(4 * wideStates, 2 * surveyedStates);
    }

    private boolean staysNarrow(Counts counts, long nowNanos) {
        return counts.visited() < soloStates / 2
                && nowNanos - narrowSinceNanos > patienceNanos + counts.visited() * RESTORE_NANOS_PER_STATE;
    }

    /** Takes on a better layout if a survey shows one, and returns whether it did. */
    boolean reconsider(Counts counts, List<Note.Load> loads, long nowNanos) {
        observe(counts, nowNanos);
        surveyedStates = counts.visited();

        if (layout.owners() == 1) {
            return change(ownerBits(loads), equalWeights(group.workers()));
        }
        if (staysNarrow(counts, nowNanos)) {
            patienceNanos *= 2;
            return change(shape.stateBits(), equalWeights(1));
        }
        boolean runningOut = counts.open() < LEAST_SHARE_OF_WIDEST * widestStates;
        return !runningOut
                && (spreadHotStates(counts, loads)
                        || keepMoreAtHome(counts, loads)
                        || relieveSlowOwners(counts, loads, nowNanos));
    }

    /** While all are busy, or early in a layout, skew only shows which workers have run ahead. */
    private boolean spreadHotStates(Counts counts, List<Note.Load> loads) {
        boolean othersWait = counts.busiestNanos() > MAX_SKEW * counts.busyNanos() / layout.owners();
        long found = loads.stream().mapToLong(Note.Load::found).sum();
        boolean early = found <= Math.max(2 * EARLY_STATES_PER_OWNER * layout.owners(), counts.visited() * 2 / 3);
        if (layout.ownerBits() == shape.stateBits() || early || !othersWait || skew(loads, found) <= MAX_SKEW) {
            return false;
        }
        leastOwnerBits = layout.ownerBits() + Math.ceilDiv(shape.stateBits() - layout.ownerBits(), 3);
        return change(ownerBits(loads), layout.weights());
    }

    /** Speeds matter only while some owner is kept busy. Each change is based on a longer timing than the last. */
    private boolean relieveSlowOwners(Counts counts, List<Note.Load> loads, long nowNanos) {
        if (group.nodes() == 1 || counts.busiestNanos() < Math.max(timingNanos, (nowNanos - exploringSinceNanos) / 2)) {
            return false;
        }
        Speeds speeds = new Speeds(loads, layout.owners());
        int[] weights = speeds.fairWeights();
        if (speeds.nanosPerState(layout.weights()) <= MAX_SLOWNESS * speeds.nanosPerState(weights)) {
            return false;
        }
        timingNanos *= 4;
        layout = new Layout(layout.epoch() + 1, layout.ownerBits(), weights, true);
        return true;
    }

    private boolean keepMoreAtHome(Counts counts, List<Note.Load> loads) {
        if (counts.visited() > EARLY_STATES_PER_OWNER * layout.owners()) {
            return false;
        }
        int bits = ownerBits(loads);
        return bits <= layout.ownerBits() - Math.max(WORTHWHILE_BITS, layout.ownerBits() / 8)
                && change(bits, layout.weights());
    }

    private boolean change(int ownerBits, int[] weights) {
        layout = new Layout(layout.epoch() + 1, ownerBits, weights, false);
        return true;
    }

    private int ownerBits(List<Note.Load> loads) {
        return new OwnerBits(shape, loads).fewestFor(group.workers(), leastOwnerBits);
    }

    private static int[] equalWeights(int owners) {
        return IntStream.range(0, owners).map(_ -> Speeds.FULL_WEIGHT).toArray();
    }

    /** Returns the most states that one owner has found, against what its weight gives it. */
    private double skew(List<Note.Load> loads, long found) {
        return loads.stream()
                .mapToDouble(load -> load.found() / (found * layout.shareOf(load.worker())))
                .max()
                .orElse(1);
    }
}
