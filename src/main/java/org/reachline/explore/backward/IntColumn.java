package org.reachline.explore.backward;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A list of ints whose room is taken from an account. It can be <i>swapped out</i> to files, and comes back when it is next used. It is
 * written again only if it has changed. One thread uses it at a time.
 */
final class IntColumn {
    private static final int INTS_PER_FILE = SwappedBytes.BYTES_PER_FILE / Integer.BYTES;

    private final Columns home;
    private final SwappedBytes files;

    /** Is null while it is swapped out. */
    private int @Nullable [] cells;

    private boolean changed = true;
    private int size;

    /** It begins with so many zeros. */
    IntColumn(long size, Columns home) {
        this.home = home;
        cells = home.memory.newInts(size);
        this.size = (int) size;
        files = new SwappedBytes(home.files);
        home.ofInts.add(this);
    }

    /** Replaces each count by its sum with those before it. */
    static void accumulate(int[] counts) {
        for (int index = 1; index < counts.length; index++) {
            counts[index] += counts[index - 1];
        }
    }

    int size() {
        return size;
    }

    int get(int index) {
        return cells()[index];
    }

    void set(int index, int value) {
        cellsToChange()[index] = value;
    }

    void add(int value) {
        if (size == cells().length) {
            cells = home.memory.resize(cells(), size + size / 2L + 16);
        }
        set(size++, value);
    }

    /** Adds zeros, and takes no spare room. It has never been truncated. */
    void extendTo(int newSize) {
        cells = home.memory.resize(cellsToChange(), newSize);
        size = newSize;
    }

    /** Drops all but the first few. It keeps its room. */
    void truncate(int newSize) {
        cellsToChange();
        size = newSize;
    }

    /** Returns an array that begins with its ints, for reading. That is valid until it grows or is swapped out. */
    int[] cells() {
        int[] present = cells;
        return present != null ? present : swapIn();
    }

    /** Does the same for writing. */
    int[] cellsToChange() {
        changed = true;
        return cells();
    }

    long heldBytes() {
        return cells == null ? 0 : (long) cells.length * Integer.BYTES;
    }

    void swapOut() {
        if (changed) {
            files.clear();
            for (long done = 0; done < size; done += INTS_PER_FILE) {
                int count = (int) Math.min(size - done, INTS_PER_FILE);
                byte[] content = new byte[count * Integer.BYTES];
                intsOf(content).put(cells(), (int) done, count);
                files.append(content);
            }
            changed = false;
        }
        home.memory.giveBack(heldBytes());
        cells = null;
    }

    private int[] swapIn() {
        int[] read = home.memory.newInts(size);
        IntBuffer target = IntBuffer.wrap(read);
        files.readAll(content -> target.put(intsOf(content)));
        cells = read;
        return read;
    }

    private static IntBuffer intsOf(byte[] content) {
        return ByteBuffer.wrap(content).order(ByteOrder.nativeOrder()).asIntBuffer();
    }

    /** Makes it empty, and gives its room back. */
    void clear() {
        home.memory.giveBack(heldBytes());
        files.clear();
        cells = new int[0];
        size = 0;
    }

    /** It is of no further use. */
    void free() {
        clear();
        home.ofInts.remove(this);
    }
}
