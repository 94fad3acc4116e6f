package org.reachline.states.symbolic;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * The steps and switches of some {@link StateSets}, by their indexes. Many have no image, so their targets are written only
 * once the images are known. One thread uses it at a time.
 */
public final class Moves {
    /** Stands for the number of a step in a switch. */
    public static final int SWITCH = 0;

    private static final int FIELDS = 7;

    public int size;

    /** The index of each one's source. */
    public int[] sources = {};

    /** The sets that they lead to. */
    public int[] images = {};

    /** The words of each target marking in turn. */
    public int[] targets = {};

    /** Those of the targets. See {@link org.reachline.states.symbolic.marking.MarkingCodec#clockHash}. */
    public int[] clockHashes = {};

    /** How many edges each stands for, once they have been counted. */
    public long[] edges = {};

    /** See {@link SetGraph#effect}. */
    public int[] effects = {};

    /** For each, its step among the {@link #stepCells}, or the complement of its switch's index. */
    int[] changes = {};

    int[] stepCells = {};
    private final @Nullable SwitchTable[] switches;
    private final MarkingCodec codec;
    private final int words;
    private final MemoryAccount memory;

    /** A switch has its table by the time that it is a move. */
    Moves(MarkingCodec codec, @Nullable SwitchTable[] switches, MemoryAccount memory) {
        this.codec = codec;
        words = codec.words();
        this.switches = switches;
        this.memory = memory;
    }

    /** Returns the number of a move's step. See {@link SetGraph#transitionsOf}. */
    public int step(int move) {
        return changes[move] < 0 ? SWITCH : stepCells[changes[move] + StepLists.NUMBER];
    }

    void add(int source, int effect, int change) {
        makeRoom(1);
        set(size++, source, effect, change);
    }

    void set(int move, int source, int effect, int change) {
        sources[move] = source;
        effects[move] = effect;
        changes[move] = change;
    }

    /** Takes apart the answers of {@link MoveImages}, which its edges hold for now, and drops the moves that have no image. */
    void unpackAnswers() {
        int kept = 0;
        for (int move = 0; move < size; move++) {
            long answer = edges[move];
            int image = ShapeMemo.setIn(answer);
            set(kept, sources[move], effects[move], changes[move]);
            images[kept] = image;
            edges[kept] = answer >>> ShapeMemo.SET_BITS;
            kept += -image >>> 31;
        }
        size = kept;
    }

    /** Writes the targets, whose counters may have overflowed. */
    public void writeTargets(StateSets from) {
        int[] cells = stepCells;
        int[] markings = from.markings;
        for (int move = 0; move < size; move++) {
            int step = changes[move];
            int source = sources[move];
            if (step < 0) {
                clockHashes[move] = writeSwitched(~step, markings, source * words, move * words);
                continue;
            }
            clockHashes[move] = from.clockHash(source) + cells[step + StepLists.CLOCK_HASH_CHANGE];
            targets[move * words] = markings[source * words] + cells[step + StepLists.FIRST_CHANGES];
            targets[move * words + 1] = markings[source * words + 1] + cells[step + StepLists.FIRST_CHANGES + 1];
            if (words > PackedWords.FEWEST) {
                writeRest(step, markings, source * words, move * words);
            }
        }
        if (codec.hasRegions()) {
            codec.findClockHashes(targets, size, clockHashes);
        }
    }

    private void writeRest(int step, int[] markings, int at, int target) {
        System.arraycopy(
                markings, at + PackedWords.FEWEST, targets, target + PackedWords.FEWEST, words - PackedWords.FEWEST);
        for (int change = step + StepLists.END + 1; change < stepCells[step + StepLists.END]; change += 2) {
            targets[target + stepCells[change]] += stepCells[change + 1];
        }
    }

    private int writeSwitched(int index, int[] markings, int at, int target) {
        return requireNonNull(switches[index]).writeTarget(markings, at, targets, target);
    }

    /** Drops those that lead to another marking than this one. Their images are yet to be found. */
    public void retainTarget(StateSets from, int[] marking) {
        retain(from, move -> Arrays.equals(targets, move * words, (move + 1) * words, marking, 0, words));
    }

    /** Drops those that fail a test, which may look at their targets and clock hashes. Their images are yet to be found. */
    public void retain(StateSets from, IntPredicate stays) {
        writeTargets(from);
        int kept = 0;
        for (int move = 0; move < size; move++) {
            if (stays.test(move)) {
                set(kept++, sources[move], effects[move], changes[move]);
            }
        }
        size = kept;
    }

    void makeRoom(int more) {
        if (more > sources.length - size) {
            grow(Math.max(size + more, 2 * sources.length));
        }
    }

    private void grow(int capacity) {
        memory.take((long) (capacity - sources.length) * FIELDS * Integer.BYTES);
        targets = memory.resize(targets, (long) capacity * words);
        sources = IntArrays.ensureCapacity(sources, capacity);
        effects = IntArrays.ensureCapacity(effects, capacity);
        changes = IntArrays.ensureCapacity(changes, capacity);
        clockHashes = IntArrays.ensureCapacity(clockHashes, capacity);
        edges = new long[sources.length];
        images = IntArrays.ensureCapacity(images, capacity);
    }
}
