package org.reachline.walk;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The leanings of one walk. A fault that needs one drive to be slow, another to be quick, and a tie to go one way is rare if
 * each is drawn anew every time, but common among walks that each keep to their own habits. Nobody changes the arrays.
 *
 * @param lateness for each name of a transition, the chance that it fires at the end of its window rather than the start
 * @param weights for each name, how strongly it wins ties and choices
 * @param neglect for each name of an {@code anytime} transition, the chance that it leaves out an occasion
 * @param inside the chance that a transition fires anywhere within its window instead
 * @param faults the chance that an {@code anytime} transition that is not an operator's takes one of the other occasions
 * @param switching the chance, in each state, that a switch is tried
 * @param racing the chance, in each state, that a transition is planned anew so that it {@link WalkRaces races} with another
 * @param steady whether they are {@link SteadyHabits}. Each {@code anytime} transition then fires at once, unless it is neglected.
 */
record WalkHabits(
        float[] lateness,
        float[] weights,
        float[] neglect,
        double inside,
        double faults,
        double switching,
        double racing,
        boolean steady) {
    private static final float[] LATENESS = {0, 0.5f, 0.5f, 1};
    private static final float[] LATE = {1};
    private static final float[] WEIGHTS = {0.02f, 1, 1, 50};
    private static final float[] FIRM_WEIGHTS = {1e-4f, 1e-2f, 1, 1e2f, 1e4f};
    private static final float[] NEGLECT = {0, 0, 0, 0, 0, 0, 0.5f, 1};

    /** In some walks most operators, or all, act only when the line has come to rest. One who presses "stop" would keep its buffers empty. */
    private static final float[][] NEGLECTS = {NEGLECT, {0, 1}, {1}};

    private static final float[] INSIDE = {0, 0.05f, 0.2f, 0.6f};
    private static final float[] FAULTS = {0, 0, 0.1f, 0.4f};
    private static final float[] SWITCHING = {0, 0.002f, 0.02f, 0.2f};
    private static final float[] RACING = {0, 0, 0.1f, 0.8f};

    /** The weight of a transition that loses nearly every choice. */
    private static final float SHUNNED = 1e-4f;

    /** One walk in so many is late nearly everywhere. */
    private static final int SLOW_WALKS = 6;

    /** Returns about what some habits take together. Each counts once. */
    static long heapBytesOf(Stream<WalkHabits> habits) {
        return habits.flatMap(own -> Stream.of(own.lateness, own.weights, own.neglect))
                .distinct()
                .mapToLong(array -> (long) array.length * Float.BYTES)
                .sum();
    }

    static WalkHabits draw(int count, SplittableRandom random) {
        float[] lateness = several(count, LATENESS, random);
        if (random.nextInt(SLOW_WALKS) == 0) {
            for (int index = 0; index < count; index++) {
                lateness[index] = random.nextInt(16) == 0 ? 0 : 1;
            }
        }
        return new WalkHabits(
                lateness,
                several(count, WEIGHTS, random),
                several(count, NEGLECTS[random.nextInt(NEGLECTS.length)], random),
                one(INSIDE, random),
                one(FAULTS, random),
                one(SWITCHING, random),
                one(RACING, random),
                false);
    }

    /** Returns these habits with a small share of them drawn anew. */
    WalkHabits varied(SplittableRandom random) {
        int gap = 4 << random.nextInt(4);
        return new WalkHabits(
                mixed(lateness, random.nextInt(SLOW_WALKS) == 0 ? LATE : LATENESS, gap, random),
                mixed(weights, WEIGHTS, gap, random),
                mixed(neglect, NEGLECT, gap, random),
                random.nextInt(4) == 0 ? one(INSIDE, random) : inside,
                random.nextInt(4) == 0 ? one(FAULTS, random) : faults,
                random.nextInt(4) == 0 ? one(SWITCHING, random) : switching,
                random.nextInt(4) == 0 ? one(RACING, random) : racing,
                false);
    }

    /**
     * Returns habits that leave little to chance, and make a walk likely to fire the same transitions as an earlier one. So a
     * variation that gains in one place does not lose by luck in all the others.
     *
     * @param fired the names of those transitions
     * @param late whether a transition that has no leaning gets the end of its window
     */
    WalkHabits settled(BitSet fired, boolean late) {
        float[] newLateness = lateness.clone();
        float[] newWeights = weights.clone();
        for (int index = 0; index < weights.length; index++) {
            newLateness[index] = lateness[index] == 0 || (lateness[index] < 1 && !late) ? 0 : 1;
            newWeights[index] = fired.get(index) ? Math.max(weights[index], WEIGHTS[0]) : SHUNNED;
        }
        return new WalkHabits(newLateness, newWeights, neglect, 0, faults, switching, 0, false);
    }

    /** Returns these habits with some transitions at the other end of their windows. */
    WalkHabits flipped(SplittableRandom random) {
        float[] ends = lateness.clone();
        int gap = 2 << random.nextInt(3);
        for (int index = 0; index < ends.length; index++) {
            ends[index] = random.nextInt(gap) == 0 ? 1 - ends[index] : ends[index];
        }
        return new WalkHabits(ends, weights, neglect, inside, faults, switching, racing, steady);
    }

    /** Returns habits that keep all transitions to the same end of their windows, and that order ties at random, but firmly. */
    WalkHabits reordered(boolean late, SplittableRandom random) {
        float[] ends = new float[weights.length];
        Arrays.fill(ends, late ? 1 : 0);
        return new WalkHabits(ends, several(weights.length, FIRM_WEIGHTS, random), neglect, 0, 0, 0, 0, false);
    }

    /** Returns habits that keep a walk in its configuration as long as it can step. */
    WalkHabits withoutSwitching() {
        return new WalkHabits(lateness, weights, neglect, inside, faults, 0, racing, steady);
    }

    /** Returns habits in which each name has those of another. */
    WalkHabits takenFrom(int[] others) {
        return new WalkHabits(
                select(lateness, others),
                select(weights, others),
                select(neglect, others),
                inside,
                faults,
                switching,
                racing,
                steady);
    }

    private static float[] select(float[] values, int[] indexes) {
        float[] selected = new float[indexes.length];
        for (int index = 0; index < indexes.length; index++) {
            selected[index] = values[indexes[index]];
        }
        return selected;
    }

    /** Draws about one in so many anew. */
    private static float[] mixed(float[] old, float[] values, int gap, SplittableRandom random) {
        float[] mixed = old.clone();
        for (int index = random.nextInt(gap); index < old.length; index += 1 + random.nextInt(2 * gap - 1)) {
            mixed[index] = one(values, random);
        }
        return mixed;
    }

    private static float[] several(int count, float[] values, SplittableRandom random) {
        float[] drawn = new float[count];
        for (int index = 0; index < count; index++) {
            drawn[index] = one(values, random);
        }
        return drawn;
    }

    private static float one(float[] values, SplittableRandom random) {
        return values[random.nextInt(values.length)];
    }
}
