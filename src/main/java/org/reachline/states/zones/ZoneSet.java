package org.reachline.states.zones;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.clocks.WaitEffect;

/** A labelled union of stored zones, at least one. Its zones never change, and threads share it. */
public final class ZoneSet {
    public final int label;

    /** The size of each matrix, which has the time too. See {@link ZoneForm#sizeOf}. */
    public final int rows;

    /**
     * Is null unless the set is {@link ClockSets timed}. Its last row then runs like a clock that is never reset: it holds a member's time if
     * waits subtract from that, and the time's negative if they add to it.
     */
    public final @Nullable WaitEffect timed;

    public final int count;

    /** Is null until it is asked for, if the set began with a tree. Most versions of a large set are only searched. */
    private volatile long @Nullable [][] listed;

    /** The number of its members, once any thread has counted them. */
    @Nullable
    BigInteger size;

    /** Has the same zones, if they are many and any thread has searched them. */
    volatile @Nullable ZoneTree tree;

    ZoneSet(int label, int rows, @Nullable WaitEffect timed, long[][] zones) {
        this.label = label;
        this.rows = rows;
        this.timed = timed;
        count = zones.length;
        listed = zones;
    }

    ZoneSet(int label, int rows, @Nullable WaitEffect timed, ZoneTree tree) {
        this.label = label;
        this.rows = rows;
        this.timed = timed;
        this.tree = tree;
        count = tree.count;
    }

    /** Returns its stored zones. Callers do not change the array. */
    public long[][] zones() {
        long[][] zones = listed;
        if (zones == null) {
            zones = new long[count][];
            requireNonNull(tree).copyTo(zones, 0);
            listed = zones;
        }
        return zones;
    }

    /** Sets with the same zones have the same hash, in whatever order. */
    int hash() {
        ZoneTree all = tree;
        if (all != null) {
            return HashCommon.mix(label + all.hashSum);
        }
        int hash = label;
        for (long[] zone : zones()) {
            hash += Matrices.hashOf(zone);
        }
        return HashCommon.mix(hash);
    }

    boolean hasSameZones(ZoneSet other) {
        if (label != other.label || timed != other.timed || count != other.count) {
            return false;
        }
        long[][] own = zones();
        long[][] theirs = other.zones();
        for (int index = 0; index < count; index++) {
            if (!Matrices.areEqual(own[index], theirs[index])) {
                return false;
            }
        }
        return true;
    }

    /** Gives its zones a mark, and returns the bytes that it takes beside other sets which have been given that. */
    long mark(int mark) {
        long bytes = 64 + (listed == null ? 0 : (long) Integer.BYTES * count);
        ZoneTree all = tree;
        if (all != null) {
            return bytes + all.mark(mark);
        }
        for (long[] zone : zones()) {
            bytes += Matrices.mark(zone, mark);
        }
        return bytes;
    }

    /** Writes all but its label. */
    void write(NumberWriter out) {
        out.write(rows)
                .write(timed == null ? 0 : timed == WaitEffect.ADDS ? 1 : 2)
                .write(count);
        for (long[] zone : zones()) {
            for (int i = 0; i < rows; i++) {
                for (int j = 0; j < i; j++) {
                    long bound = zone[i * rows + j];
                    out.write(bound << 1 ^ bound >> 63).write(bound + zone[j * rows + i]);
                }
            }
        }
    }

    static ZoneSet read(int label, NumberReader in, Zone workspace) {
        int rows = in.readInt();
        int timed = in.readInt();
        long[][] zones = new long[in.readInt()][];
        workspace.clear(rows);
        for (int index = 0; index < zones.length; index++) {
            for (int i = 0; i < rows; i++) {
                for (int j = 0; j < i; j++) {
                    long folded = in.readLong();
                    long bound = folded >>> 1 ^ -(folded & 1);
                    workspace.cells[i * rows + j] = bound;
                    workspace.cells[j * rows + i] = in.readLong() - bound;
                }
            }
            zones[index] = workspace.store();
        }
        return new ZoneSet(label, rows, timed == 0 ? null : timed == 1 ? WaitEffect.ADDS : WaitEffect.SUBTRACTS, zones);
    }
}
