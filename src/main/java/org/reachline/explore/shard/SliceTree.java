package org.reachline.explore.shard;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Divides markings by some of their bits, which are counted through a marking's words from the lowest of the first. Each
 * leaf names the owner that a marking is sent to. Immutable.
 */
public final class SliceTree {
    /**
     * The first cell is the root. A cell that is not negative is an owner. Any other is the complement of the index of
     * three cells: a bit, and what follows if it is 0 and if it is 1.
     */
    private final int[] cells;

    private SliceTree(int[] cells) {
        this.cells = cells;
    }

    public static SliceTree of(int owner) {
        return new SliceTree(new int[] {owner});
    }

    public static SliceTree of(int bit, int ownerIfClear, int ownerIfSet) {
        return new SliceTree(new int[] {~1, bit, ownerIfClear, ownerIfSet});
    }

    public static SliceTree fromBytes(byte[] bytes) {
        int[] cells = new int[bytes.length / Integer.BYTES];
        ByteBuffer.wrap(bytes).asIntBuffer().get(cells);
        return new SliceTree(cells);
    }

    public byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(cells.length * Integer.BYTES);
        bytes.asIntBuffer().put(cells);
        return bytes.array();
    }

    /** Returns the tree in which another divides an owner's markings further. */
    public SliceTree graft(int owner, SliceTree branch) {
        int[] moved = IntStream.of(branch.cells)
                .map(cell -> cell < 0 ? cell - (cells.length - 1) : cell)
                .toArray();
        int[] stem = renumber(leaf -> leaf == owner ? moved[0] : leaf).cells;
        return new SliceTree(Ints.concat(stem, Arrays.copyOfRange(moved, 1, moved.length)));
    }

    /** Returns the same division, with other numbers for its owners. */
    public SliceTree renumber(IntUnaryOperator newOwner) {
        int[] copy = cells.clone();
        leaves().forEach(cell -> copy[cell] = newOwner.applyAsInt(cells[cell]));
        return new SliceTree(copy);
    }

    public int lastOwner() {
        return leaves().map(cell -> cells[cell]).max().orElseThrow();
    }

    /** The marking's words begin at {@code at}. */
    public int ownerOf(int[] markings, int at) {
        int cell = cells[0];
        while (cell < 0) {
            int bit = cells[~cell];
            cell = cells[~cell + 1 + (markings[at + (bit >>> 5)] >>> bit & 1)];
        }
        return cell;
    }

    /** The state's words begin at {@code at}. */
    public int ownerOf(long[] states, int at) {
        int cell = cells[0];
        while (cell < 0) {
            int bit = cells[~cell];
            cell = cells[~cell + 1 + (int) (states[at + (bit >>> 6)] >>> bit & 1)];
        }
        return cell;
    }

    private IntStream leaves() {
        return IntStream.range(0, cells.length).filter(cell -> cell % 3 != 1 && cells[cell] >= 0);
    }
}
