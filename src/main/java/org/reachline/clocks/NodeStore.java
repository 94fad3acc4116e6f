package org.reachline.clocks;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.LARGEST_IN_LEAF;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.UNIT;
import static org.reachline.clocks.Sets.child;
import static org.reachline.clocks.Sets.end;
import static org.reachline.clocks.Sets.entry;

import java.util.Arrays;
import org.reachline.task.MemoryAccount;

/**
 * The immutable nodes of many sets, in one array. One thread uses it at a time.
 *
 * <p>Most nodes die at once, so they are generational. Old nodes lie first and are unique. Young nodes follow, and are
 * shared only as far as a small table remembers them. So equal references mean equal sets, but not the reverse.
 *
 * <p>A node is a header (its number of entries, and a mark that is 0 between traversals), its number of members (0 until
 * it is asked for), and its entries. The array is replaced when it grows, but a copy of {@link #words} stays good for
 * reading the nodes that it held.
 */
final class NodeStore {
    static final int HEADER_WORDS = 2;

    /** The addresses at which leaves are spelled out: one for each operand of an operation. */
    static final int FIRST_OPERAND = 2;

    static final int SECOND_OPERAND = FIRST_OPERAND + HEADER_WORDS + 2;
    static final int FIRST_ADDRESS = SECOND_OPERAND + HEADER_WORDS + 2;

    private final MemoryAccount memory;
    private long[] recent;
    long[] words;

    /** The first young address, and the first free one. */
    int oldEnd = FIRST_ADDRESS;

    int youngEnd = FIRST_ADDRESS;

    NodeStore(MemoryAccount memory) {
        this.memory = memory;
        words = memory.newLongs(1 << 11);
        recent = memory.newLongs(1 << CacheSize.FIRST_BITS);
    }

    /**
     * Returns the address of a set's top node. A leaf is spelled out at the address {@code operand}, which is safe
     * because nothing lies below a leaf that could spell out another.
     */
    int open(int set, int operand) {
        if (set < LEAF) {
            return set;
        }
        int low = Sets.low(set);
        int length = low == 0 ? 1 : 2;
        words[operand] = header(length);
        words[operand + HEADER_WORDS] = entry(low, EMPTY);
        words[operand + HEADER_WORDS + length - 1] = entry(Sets.high(set) + 1, UNIT);
        return operand;
    }

    /** Returns the index after a node's last entry. */
    int limit(int address) {
        return address + HEADER_WORDS + (int) (words[address] >>> Integer.SIZE);
    }

    int mark(int address) {
        return (int) words[address];
    }

    void setMark(int address, int mark) {
        words[address] = (words[address] & -1L << Integer.SIZE) | Integer.toUnsignedLong(mark);
    }

    /** Pops the entries from {@code base} on, and returns the set that has them. */
    int make(EntryStack stack, int base) {
        long[] entries = stack.entries;
        int limit = stack.top;
        stack.top = base;
        if (limit > base && child(entries[limit - 1]) == EMPTY) {
            limit--;
        }
        int length = limit - base;
        if (length == 0) {
            return EMPTY;
        }
        long last = entries[limit - 1];
        if (child(last) == UNIT && length <= 2 && end(last) <= LARGEST_IN_LEAF + 1) {
            return Sets.leaf(length == 1 ? 0 : (int) end(entries[base]), (int) end(last) - 1);
        }
        long hash = hash(entries, base, length);
        int slot = (int) hash & recent.length - 1;
        long known = recent[slot];
        if (known >>> Integer.SIZE == hash && has(words, (int) known, entries, base, length)) {
            return (int) known;
        }
        int address = youngEnd;
        if (HEADER_WORDS + length > words.length - address) {
            reserve(HEADER_WORDS + length);
        }
        write(words, address, entries, base, length);
        youngEnd += HEADER_WORDS + length;
        recent[slot] = hash << Integer.SIZE | address;
        return address;
    }

    /** Returns the number of a set's members. Throws {@link ArithmeticException} if they overflow a long. */
    long size(int set) {
        if (set <= UNIT) {
            return set;
        }
        if (set >= LEAF) {
            return Sets.high(set) - Sets.low(set) + 1L;
        }
        long size = words[set + 1];
        return size != 0 ? size : measure(set);
    }

    private long measure(int address) {
        long size = 0;
        long from = 0;
        for (int index = address + HEADER_WORDS, limit = limit(address); index < limit; index++) {
            long entry = words[index];
            size = Math.addExact(size, Math.multiplyExact(end(entry) - from, size(child(entry))));
            from = end(entry);
        }
        words[address + 1] = size;
        return size;
    }

    /** Makes room for this many more words. */
    void reserve(int moreWords) {
        long needed = (long) youngEnd + moreWords;
        if (needed >= LEAF) {
            throw MemoryAccount.full();
        }
        if (needed > words.length) {
            words = memory.resize(words, Math.min(LEAF, needed + needed / 2));
        }
    }

    /** Forgets the young nodes, and takes on a {@link CacheSize}. */
    void dropYoung(int cacheBits) {
        youngEnd = oldEnd;
        if (recent.length != 1 << cacheBits) {
            memory.free(recent);
            recent = memory.newLongs(1L << cacheBits);
        } else {
            Arrays.fill(recent, 0);
        }
    }

    /** Returns 32 bits, of which some are set. */
    static long hash(long[] entries, int from, int length) {
        long hash = 0;
        for (int index = from; index < from + length; index++) {
            hash = (Long.rotateLeft(hash, 21) + entries[index]) * 0x9E3779B97F4A7C15L;
        }
        return ((hash ^ hash >>> 29) * 0xBF58476D1CE4E5B9L) >>> Integer.SIZE | 1L << 31;
    }

    static boolean has(long[] nodes, int address, long[] entries, int from, int length) {
        if (nodes[address] >>> Integer.SIZE != length) {
            return false;
        }
        for (int index = 0; index < length; index++) {
            if (nodes[address + HEADER_WORDS + index] != entries[from + index]) {
                return false;
            }
        }
        return true;
    }

    static void write(long[] nodes, int address, long[] entries, int from, int length) {
        nodes[address] = header(length);
        nodes[address + 1] = 0;
        System.arraycopy(entries, from, nodes, address + HEADER_WORDS, length);
    }

    private static long header(int length) {
        return (long) length << Integer.SIZE;
    }
}
