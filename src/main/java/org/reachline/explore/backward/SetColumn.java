package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.MovePreimages.EVERYTHING;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.FrozenSets;
import org.reachline.states.clocks.SetFreezer;

/**
 * A list of interned sets, which last through collections. One may also be {@link org.reachline.states.symbolic.MovePreimages#EVERYTHING}. One
 * thread uses it at a time.
 *
 * <p>To be swapped out, it appends the sets that have changed to its {@link FrozenSets}. So the work on diagrams is only that for
 * the sets which a turn has used, however many it holds.
 */
final class SetColumn implements ClockSets.Roots {
    /** The frozen sets that have been replaced are dropped whenever all have grown so many times. */
    private static final int GROWTH_PER_COPY = 2;

    private final Columns home;

    /** Each is interned or frozen. */
    private final IntColumn sets;

    private final SwappedBytes files;
    private @Nullable FrozenSets frozen;
    private boolean anyInterned;
    private long copiedBytes;

    /** It begins with so many empty sets. */
    SetColumn(long size, Columns home) {
        this.home = home;
        sets = new IntColumn(size, home);
        files = new SwappedBytes(home.files);
        home.ofSets.add(this);
    }

    int size() {
        return sets.size();
    }

    int get(int index) {
        int set = sets.get(index);
        return set >= 0 ? set : frozen().thaw(set);
    }

    boolean isEmpty(int index) {
        return sets.get(index) == EMPTY;
    }

    void set(int index, int set) {
        anyInterned = true;
        sets.set(index, set);
    }

    void add(int set) {
        anyInterned = true;
        sets.add(set);
    }

    void fillWithEverything() {
        Arrays.fill(sets.cellsToChange(), EVERYTHING);
    }

    /** Adds empty sets. */
    void extendTo(int size) {
        sets.extendTo(size);
    }

    private FrozenSets frozen() {
        if (frozen == null) {
            ByteBuffer bytes = ByteBuffer.allocate((int) files.length());
            files.readAll(bytes::put);
            frozen = home.clockSets.frozenIn(bytes.array());
        }
        return frozen;
    }

    @Override
    public void update(IntUnaryOperator keep) {
        if (frozen != null) {
            frozen.forgetThawed();
        }
        if (anyInterned) {
            replaceAll(keep);
        }
    }

    private void replaceAll(IntUnaryOperator replacement) {
        int[] cells = sets.cellsToChange();
        for (int index = 0; index < sets.size(); index++) {
            if (cells[index] != EMPTY) {
                cells[index] = replacement.applyAsInt(cells[index]);
            }
        }
    }

    /** Moves its diagrams to disk, and returns how many bytes it would load to go on, or 0 if it had none in memory. */
    long freeze() {
        boolean any = anyInterned || frozen != null;
        if (anyInterned) {
            writeInterned();
        }
        unload();
        return any ? Math.max(1, files.length()) : 0;
    }

    private void writeInterned() {
        boolean anyFrozen = Arrays.stream(sets.cells()).anyMatch(set -> set < 0);
        boolean afresh = !anyFrozen || files.length() > GROWTH_PER_COPY * copiedBytes;
        SetFreezer freezer = home.clockSets.newFreezer(afresh ? 0 : (int) files.length());
        if (afresh) {
            if (anyFrozen) {
                freezer.copyFrom(frozen());
            }
            files.clear();
        } else if (frozen != null) {
            freezer.shareWith(frozen);
        }
        replaceAll(freezer::freeze);
        files.append(freezer.toBytes());
        copiedBytes = afresh ? files.length() : copiedBytes;
        anyInterned = false;
    }

    void swapOut() {
        freeze();
        sets.swapOut();
    }

    private void unload() {
        if (frozen != null) {
            frozen.close();
            frozen = null;
        }
    }

    void free() {
        unload();
        files.clear();
        sets.free();
        home.ofSets.remove(this);
    }
}
