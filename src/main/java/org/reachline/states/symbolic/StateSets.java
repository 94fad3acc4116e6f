package org.reachline.states.symbolic;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.clocks.Sets;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * A few markings, each with a set of its clock values, that are worked on together. Going through them a stage at a time
 * lets their waits for memory overlap. One thread uses it at a time.
 */
public final class StateSets {
    public static final int CAPACITY = Prefetch.AT_ONCE;

    /** The words of each marking in turn. */
    public final int[] markings;

    /** Are not empty. See {@link LabelledSets}. */
    public final int[] sets;

    public final int words;
    public int size;

    /** Whether the edges of each are wanted. The caller sets these after the moves have been found. */
    public final boolean[] counted;

    // These are known once their moves have been found.
    final TimingShape[] shapes;
    final int[] shapeIds;
    final int[] clockHashes;
    final int[] openSwitches;
    final int[] exits;

    /** The moments that each set passes, or the empty set if they were not needed yet. They last until the sets are tidied. */
    final int[] moments;

    /** See {@link ShapeMemo}. They are known while their images are found. */
    final int[] records;

    /** Stands in for the sets, if the states are held in another way. Only their moves can then be found. */
    public @Nullable GuardTest guardTest;

    /** Tells whether a state of a source, whose shape is known, passes a moment in the guard of an effect. */
    @FunctionalInterface
    public interface GuardTest {
        boolean passes(int source, int effect);
    }

    public StateSets(int words, int capacity) {
        this.words = words;
        markings = new int[capacity * words];
        sets = new int[capacity];
        counted = new boolean[capacity];
        shapes = new TimingShape[capacity];
        shapeIds = new int[capacity];
        clockHashes = new int[capacity];
        records = new int[capacity];
        openSwitches = new int[capacity];
        exits = new int[capacity];
        moments = new int[capacity];
    }

    public int capacity() {
        return sets.length;
    }

    /** Adds the marking whose words begin at {@code at}. */
    public void add(int[] source, int at, int set) {
        PackedWords.copy(source, at, markings, size * words, words);
        sets[size++] = set;
    }

    /** Begins to find moves anew. */
    void forgetMoves() {
        Arrays.fill(openSwitches, 0, size, 0);
        Arrays.fill(counted, 0, size, false);
        Arrays.fill(exits, 0, size, 0);
        Arrays.fill(moments, 0, size, Sets.EMPTY);
    }

    /** Its moves have been found. */
    public TimingShape shape(int index) {
        return shapes[index];
    }

    /** Its moves have been found. */
    public int configuration(int index) {
        return shapes[index].configuration;
    }

    /** See {@link org.reachline.states.symbolic.marking.MarkingCodec#clockHash}. Its moves have been found. */
    public int clockHash(int index) {
        return clockHashes[index];
    }

    /** Puts another hash in the place of a source's {@link #clockHash}. Those of its targets are then of no use. */
    public void replaceClockHash(int index, int hash) {
        clockHashes[index] = hash;
    }

    /** Returns how many switches out of the task are open. Its moves have been found. */
    public int exits(int index) {
        return exits[index];
    }

    /** Whether a switch inside the task is open. Its moves have been found. */
    public boolean switchesInside(int index) {
        return openSwitches[index] > exits[index];
    }
}
