package org.reachline.explore.forward;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.reachline.model.State;
import org.reachline.semantics.step.Nets;
import org.reachline.semantics.step.RandomWalk;

/**
 * A {@link RandomWalk} that goes on, a <i>leg</i> at a time, until it is back among markings that it has passed. It keeps
 * some of its states, evenly spaced. One thread uses it at a time.
 */
final class Lap {
    private static final int MOST_LEGS = 1 << 12;
    private static final int MOST_OLD_LEGS_IN_A_ROW = 4;

    /** About so many markings of each leg are remembered, chosen by their hashes. */
    private static final int MARKS_PER_LEG = 256;

    /** A second lap meets only a few of the very markings that the first has met. */
    private static final int MOST_OLD_MARKS = 2;

    private static final int MOST_STEPS_PER_MARKING = 16;

    /** A leg holds up its thread, so the lap ends where listing steps meets so many dead ends. */
    private static final int MOST_WASTED_TRIES_PER_LEG = 1 << 18;

    private static final int FIRST_SAMPLES_PER_LEG = 64;
    private static final int MOST_SAMPLES = 1 << 13;
    private static final int MOST_SAMPLED_PLACES = 1 << 19;

    private static final int BYTES_PER_MARK = 16;
    private static final int BYTES_PER_SAMPLE = 64;
    private static final int BYTES_PER_PLACE = Integer.BYTES + Long.BYTES;

    private final RandomWalk walk;
    private final int legSteps;
    private final LongOpenHashSet marks = new LongOpenHashSet();
    private List<State> samples = new ArrayList<>();
    private int stepsPerSample;
    private int steps;
    private int oldLegsInARow;
    private boolean tooCostly;

    Lap(Nets nets, int legSteps) {
        this.legSteps = legSteps;
        walk = new RandomWalk(nets);
        stepsPerSample = Math.ceilDiv(legSteps, FIRST_SAMPLES_PER_LEG);
    }

    boolean hasEnded() {
        return tooCostly || oldLegsInARow == MOST_OLD_LEGS_IN_A_ROW || steps / legSteps == MOST_LEGS;
    }

    /** Walks one leg, and tells {@code moves} the source and target of each step. */
    void advance(BiConsumer<State, State> moves) {
        List<State> ofLeg = new ArrayList<>();
        int stepsPerMark = Math.ceilDiv(legSteps, MARKS_PER_LEG);
        int newMarkings = 0;
        int oldMarks = 0;
        long wastedBefore = walk.wastedTries();
        for (int step = 0; step < legSteps && !tooCostly; step++) {
            State source = walk.state();
            if (walk.step()) {
                newMarkings++;
                long hash = RandomWalk.hashOfMarking(walk.state());
                oldMarks += (int) hash % stepsPerMark == 0 && !marks.add(hash) ? 1 : 0;
            }
            tooCostly = walk.wastedTries() - wastedBefore > MOST_WASTED_TRIES_PER_LEG;
            moves.accept(source, walk.state());
            if (++steps % stepsPerSample == 0) {
                ofLeg.add(walk.state());
            }
        }
        boolean isNew = oldMarks <= MOST_OLD_MARKS && newMarkings >= legSteps / MOST_STEPS_PER_MARKING;
        oldLegsInARow = isNew ? 0 : oldLegsInARow + 1;
        if (isNew) {
            samples.addAll(ofLeg);
        }
        long sampledPlaces =
                samples.stream().mapToLong(sample -> sample.marking().length).sum();
        if (samples.size() > MOST_SAMPLES || sampledPlaces > MOST_SAMPLED_PLACES) {
            samples = new ArrayList<>(IntStream.range(0, samples.size() / 2)
                    .mapToObj(index -> samples.get(2 * index + 1))
                    .toList());
            stepsPerSample *= 2;
        }
    }

    /** Returns about how much memory its marks and samples take. */
    long bytes() {
        return (long) BYTES_PER_MARK * marks.size()
                + samples.stream()
                        .mapToLong(sample -> BYTES_PER_SAMPLE + (long) BYTES_PER_PLACE * sample.marking().length)
                        .sum();
    }

    /** Returns about how many steps its new legs had. */
    long length() {
        return (long) samples.size() * stepsPerSample;
    }

    /** Returns states of its new legs, in their order. */
    List<State> samples() {
        return List.copyOf(samples);
    }
}
