package org.reachline.states.clocks;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.UNIT;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;
import static org.reachline.states.clocks.Sets.entry;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;

/**
 * The immutable nodes of many sets, in pages. One thread uses it at a time.
 *
 * <p>Most nodes die at once, so operations make <i>young</i> nodes, which are shared only as far as a small table
 * remembers them. So equal references mean equal sets, but not the reverse. {@link Merger} copies those that are to
 * last among the <i>old</i> nodes, which are unique and refer to no young ones. The stores of other threads may share those.
 *
 * <p>A node is a header (its number of entries, and for a young node its old copy or 0), its number of members (0 until
 * it is asked for, and then the same whichever thread writes it), and its entries.
 */
final class NodeStore {
    static final int HEADER_WORDS = 2;
    static final int PAGE_BITS = 15;
    static final int PAGE_WORDS = 1 << PAGE_BITS;

    /** The addresses at which leaves are spelled out: one for each operand of an operation. They fill the first page. */
    static final int FIRST_OPERAND = 2;

    static final int SECOND_OPERAND = FIRST_OPERAND + HEADER_WORDS + 2;
    static final int FIRST_OLD = PAGE_WORDS;
    static final int FIRST_YOUNG = LEAF - LEAF / 4;
    private static final int SPARE_YOUNG_WORDS = 1 << 20;

    final Region old;
    final Region young;

    /** Whether {@link #upTo} has been given a time that it cannot hold. */
    boolean hasCutTimes;

    private final MemoryAccount memory;
    private final long[][] pages = new long[LEAF >>> PAGE_BITS][];
    private final long[] operands = new long[SECOND_OPERAND + HEADER_WORDS + 2];
    private final Prefetch prefetch = new Prefetch();
    private long[] recent;

    /** How many nodes that table has taken at its present size, since it was cleared. */
    private int additions;

    NodeStore(PageRange oldRange, MemoryAccount memory) {
        this.memory = memory;
        pages[0] = operands;
        old = new Region(pages, oldRange);
        young = new Region(pages, new PageRange(FIRST_YOUNG, LEAF, memory));
        recent = memory.newLongs(1 << CacheSize.FIRST_BITS);
    }

    static boolean isYoung(int set) {
        return set >>> 28 == FIRST_YOUNG >>> 28;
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
        operands[operand] = header(length);
        operands[operand + HEADER_WORDS] = entry(low, EMPTY);
        operands[operand + HEADER_WORDS + length - 1] = entry(Sets.high(set) + 1, UNIT);
        return operand;
    }

    long[] page(int address) {
        return pages[address >>> PAGE_BITS];
    }

    /** Returns the index of a node's header in its page. */
    static int offset(int address) {
        return address & PAGE_WORDS - 1;
    }

    /** Returns the index of a node's first entry in its page. */
    static int first(int address) {
        return offset(address) + HEADER_WORDS;
    }

    /** Returns the index after a node's last entry. */
    static int limit(long[] page, int address) {
        return first(address) + (int) (page[offset(address)] >>> Integer.SIZE);
    }

    long lastEntry(int set) {
        int address = open(set, FIRST_OPERAND);
        long[] words = page(address);
        return words[limit(words, address) - 1];
    }

    /** Returns the entry that a value of a set's top level lies in, in a time that is logarithmic in the node's width. */
    long entryAt(int set, long value) {
        if (set >= LEAF) {
            return value < Sets.low(set)
                    ? entry(Sets.low(set), EMPTY)
                    : value <= Sets.high(set) ? entry(Sets.high(set) + 1L, UNIT) : Sets.REST;
        }
        long[] words = page(set);
        int at = first(set);
        for (int count = limit(words, set) - at; count > 1; count -= count / 2) {
            at += end(words[at + count / 2 - 1]) <= value ? count / 2 : 0;
        }
        return end(words[at]) > value ? words[at] : Sets.REST;
    }

    /** Returns the number of levels of a set that is not empty. */
    int depth(int set) {
        int depth = 0;
        for (int below = set; below != UNIT; below = child(lastEntry(below))) {
            depth++;
        }
        return depth;
    }

    /** Returns a set with one more level on top, which has the values from {@code low} to {@code high}. */
    int above(EntryStack stack, long low, long high, int set) {
        int base = stack.top;
        stack.put(base, low, Math.min(high + 1, Sets.INFINITY), set);
        return make(stack, base);
    }

    /** Returns the set of the times from 0 up to one. A time that is too long counts as the longest, and that is noted. */
    int upTo(EntryStack stack, long time) {
        hasCutTimes |= time >= Sets.INFINITY;
        return above(stack, 0, Math.min(time, Sets.INFINITY - 1), UNIT);
    }

    /** Pops the entries from {@code base} on, and returns the set that has them. */
    int make(EntryStack stack, int base) {
        int last = stack.top - 1;
        stack.top = base;
        return last < base ? EMPTY : make(stack.entries, base, last);
    }

    /** Returns the set with the entries from {@code base} to {@code last}. The first may be a gap of no values. */
    int make(long[] entries, int base, int last) {
        int limit = last + (-child(entries[last]) >>> 31);
        if (limit == base) {
            return EMPTY;
        }
        int from = base + Long.numberOfLeadingZeros(entries[base]) / Long.SIZE;
        int length = limit - from;
        int leaf = Sets.asLeaf(entries, from, limit - 1);
        if (leaf != EMPTY) {
            return leaf;
        }
        int address = young.peek(HEADER_WORDS + length);
        long[] words = page(address);
        long hash = 0;
        for (int index = from, at = first(address); index < limit; index++) {
            long entry = entries[index];
            words[at++] = entry;
            hash = mix(hash, entry);
        }
        hash = finish(hash);
        int slot = (int) hash & recent.length - 1;
        long known = recent[slot];
        // A page that was made longer for this node can hold no other.
        if (known >>> Integer.SIZE == hash && words.length <= PAGE_WORDS && has((int) known, entries, from, length)) {
            return (int) known;
        }
        recent[slot] = hash << Integer.SIZE | address;
        words[offset(address)] = header(length);
        words[offset(address) + 1] = 0;
        int bits = Integer.numberOfTrailingZeros(recent.length);
        if (CacheSize.isOverrun(++additions, bits, memory)) {
            forgetRecent(bits + CacheSize.BITS_PER_GROWTH);
        }
        return young.allocate(HEADER_WORDS + length);
    }

    /** Does as {@link #make}, but returns a given set if it has those entries. */
    int remake(int likely, long[] entries, int base, int last) {
        int from = base + Long.numberOfLeadingZeros(entries[base]) / Long.SIZE;
        return likely < LEAF && has(likely, entries, from, last + 1 - from) ? likely : make(entries, base, last);
    }

    /** Returns the old copy of a young node, or the empty set if it has none yet. */
    int copyOf(int address) {
        return (int) page(address)[offset(address)];
    }

    void setCopy(int address, int copy) {
        long[] words = page(address);
        words[offset(address)] = Sets.entry(end(words[offset(address)]), copy);
    }

    /** Returns the number of a set's members. Throws {@link ArithmeticException} if they overflow a long. */
    long size(int set) {
        if (set <= UNIT) {
            return set;
        }
        if (set >= LEAF) {
            return Sets.high(set) - Sets.low(set) + 1L;
        }
        long size = page(set)[offset(set) + 1];
        return size != 0 ? size : measure(set);
    }

    private long measure(int address) {
        long[] words = page(address);
        long size = 0;
        long from = 0;
        for (int index = first(address), limit = limit(words, address); index < limit; index++) {
            long entry = words[index];
            size = Math.addExact(size, Math.multiplyExact(end(entry) - from, size(child(entry))));
            from = end(entry);
        }
        words[offset(address) + 1] = size;
        return size;
    }

    /** Reads the first two cache lines of each set's top node. See {@link Prefetch}. */
    void prefetch(int[] sets, int count) {
        int read = 0;
        for (int index = 0; index < count; index++) {
            int address = sets[index] & ((sets[index] - LEAF) >> 31);
            long[] words = page(address);
            read += (int) words[offset(address)] + (int) words[Math.min(offset(address) + 7, words.length - 1)];
        }
        prefetch.use(read);
    }

    /** Forgets the young nodes, and takes on a {@link CacheSize}. */
    void dropYoung(int cacheBits) {
        for (long[] words : young.range.detach()) {
            young.range.recycle(words);
        }
        young.reset();
        young.range.trim(SPARE_YOUNG_WORDS);
        forgetRecent(cacheBits);
    }

    private void forgetRecent(int cacheBits) {
        additions = 0;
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
            hash = mix(hash, entries[index]);
        }
        return finish(hash);
    }

    static long mix(long hash, long entry) {
        return (Long.rotateLeft(hash, 21) + entry) * 0x9E3779B97F4A7C15L;
    }

    static long finish(long hash) {
        return ((hash ^ hash >>> 29) * 0xBF58476D1CE4E5B9L) >>> Integer.SIZE | 1L << 31;
    }

    boolean has(int address, long[] entries, int from, int length) {
        long[] words = page(address);
        if (words[offset(address)] >>> Integer.SIZE != length) {
            return false;
        }
        for (int index = 0, first = first(address); index < length; index++) {
            if (words[first + index] != entries[from + index]) {
                return false;
            }
        }
        return true;
    }

    /** Adds a node to a region, and returns its address. */
    int write(Region region, long[] entries, int from, int length, long size) {
        int address = region.allocate(HEADER_WORDS + length);
        long[] words = page(address);
        words[offset(address)] = header(length);
        words[offset(address) + 1] = size;
        System.arraycopy(entries, from, words, first(address), length);
        return address;
    }

    private static long header(int length) {
        return (long) length << Integer.SIZE;
    }
}
