package org.reachline.walk;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Move;

/** The moves from the initial state, in primitive lists. Only the walk that writes a path changes it, and hands out copies. */
public final class WalkPath {
    static final int NO_SWITCH = -1;

    private final LongArrayList waits;

    /** For each move, its switch or {@link #NO_SWITCH}. */
    private final IntArrayList switches;

    /** The transitions of all steps, and for each move how many of them belong to it and to the moves before it. */
    private final IntArrayList fired;

    private final IntArrayList ends;

    /** A view has fewer moves than its lists. */
    private int size;

    WalkPath() {
        waits = new LongArrayList();
        switches = new IntArrayList();
        fired = new IntArrayList();
        ends = new IntArrayList();
    }

    private WalkPath(WalkPath whole, int size) {
        waits = whole.waits;
        switches = whole.switches;
        fired = whole.fired;
        ends = whole.ends;
        this.size = size;
    }

    /** Takes moves that lead on from the initial state of the model that is to be walked. */
    public static WalkPath of(List<Move> moves) {
        WalkPath path = new WalkPath();
        for (Move move : moves) {
            switch (move) {
                case Move.Fire(long wait, List<Integer> step) -> path.addStep(wait, Ints.toArray(step), step.size());
                case Move.Reconfigure(long wait, int index) -> path.addSwitch(wait, index);
            }
        }
        return path;
    }

    public int size() {
        return size;
    }

    /** Returns about what some paths take together. Lists that several of them share count once. */
    static long heapBytesOf(Stream<WalkPath> paths) {
        Set<LongArrayList> seen = Sets.newIdentityHashSet();
        return paths.filter(path -> seen.add(path.waits))
                .mapToLong(path -> (long) path.waits.elements().length * (Long.BYTES + 2 * Integer.BYTES)
                        + (long) path.fired.elements().length * Integer.BYTES)
                .sum();
    }

    /** Returns a copy of its first moves. */
    public WalkPath first(int count) {
        WalkPath copy = new WalkPath();
        copy.catchUpWith(this, count);
        return copy;
    }

    /** Returns its first moves without a copy. Nobody may clear it from now on. */
    WalkPath viewOfFirst(int count) {
        return new WalkPath(this, count);
    }

    /** Adds what it lacks of the first moves of a path that begins with its own. */
    void catchUpWith(WalkPath longer, int count) {
        if (count > size) {
            waits.addElements(size, longer.waits.elements(), size, count - size);
            switches.addElements(size, longer.switches.elements(), size, count - size);
            ends.addElements(size, longer.ends.elements(), size, count - size);
            fired.addElements(fired.size(), longer.fired.elements(), fired.size(), longer.start(count) - fired.size());
            size = count;
        }
    }

    public List<Move> moves() {
        return movesAfter(0);
    }

    List<Move> movesAfter(int skipped) {
        List<Move> moves = new ArrayList<>(size() - skipped);
        for (int move = skipped; move < size(); move++) {
            int[] step = stepOf(move);
            Arrays.sort(step);
            moves.add(
                    switchOf(move) == NO_SWITCH
                            ? new Move.Fire(waitOf(move), IntArrayList.wrap(step))
                            : new Move.Reconfigure(waitOf(move), switchOf(move)));
        }
        return moves;
    }

    long waitOf(int move) {
        return waits.getLong(move);
    }

    int switchOf(int move) {
        return switches.getInt(move);
    }

    int[] stepOf(int move) {
        return Arrays.copyOfRange(fired.elements(), start(move), ends.getInt(move));
    }

    /** Writes a step's transitions into an array, and returns how many they are. */
    int readStep(int move, int[] into) {
        int count = ends.getInt(move) - start(move);
        fired.getElements(start(move), into, 0, count);
        return count;
    }

    void addStep(long wait, int[] transitions, int count) {
        for (int index = 0; index < count; index++) {
            fired.add(transitions[index]);
        }
        addSwitch(wait, NO_SWITCH);
    }

    void addSwitch(long wait, int switchIndex) {
        waits.add(wait);
        switches.add(switchIndex);
        ends.add(fired.size());
        size++;
    }

    void clear() {
        waits.clear();
        switches.clear();
        fired.clear();
        ends.clear();
        size = 0;
    }

    private int start(int move) {
        return move == 0 ? 0 : ends.getInt(move - 1);
    }
}
