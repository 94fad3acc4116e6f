package org.reachline.walk;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.model.Move;

/** The moves from the initial state, in primitive lists. Only the walk that writes a path changes it, and hands out copies. */
public final class WalkPath {
    static final int NO_SWITCH = -1;

    private final LongArrayList waits = new LongArrayList();

    /** For each move, its switch or {@link #NO_SWITCH}. */
    private final IntArrayList switches = new IntArrayList();

    /** The transitions of all steps, and for each move how many of them belong to it and to the moves before it. */
    private final IntArrayList fired = new IntArrayList();

    private final IntArrayList ends = new IntArrayList();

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
        return waits.size();
    }

    long heapBytes() {
        return (long) size() * (Long.BYTES + 2 * Integer.BYTES) + (long) fired.size() * Integer.BYTES;
    }

    /** Returns a copy of its first moves. */
    public WalkPath first(int count) {
        WalkPath copy = new WalkPath();
        copy.waits.addElements(0, waits.elements(), 0, count);
        copy.switches.addElements(0, switches.elements(), 0, count);
        copy.ends.addElements(0, ends.elements(), 0, count);
        copy.fired.addElements(0, fired.elements(), 0, start(count));
        return copy;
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
    }

    void clear() {
        waits.clear();
        switches.clear();
        fired.clear();
        ends.clear();
    }

    private int start(int move) {
        return move == 0 ? 0 : ends.getInt(move - 1);
    }
}
