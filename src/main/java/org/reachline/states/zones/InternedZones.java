package org.reachline.states.zones;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;

/**
 * Numbers the lasting {@link ZoneSet}s of some sibling stores. Sets with the same zones in the same order have one number, which stays until a
 * collection frees it. Any thread may intern and look up sets, and a collection needs all of them to be at rest.
 */
final class InternedZones {
    /** Smaller numbers are left to the stores' users. */
    static final int FIRST = 1 << 15;

    static final int LIMIT = 3 << 28;

    private static final int STRIPE_BITS = 6;
    private static final int STRIPES = 1 << STRIPE_BITS;
    private static final long BYTES_PER_CHARGE = 4 << 10;
    private static final long LEAST_BYTES_TO_COLLECT = 16 << 20;
    private static final long LEAST_BYTES_IF_SHORT = 128 << 10;

    private final MemoryAccount memory;
    private final Stripe[] stripes = new Stripe[STRIPES];

    /** What the account has been charged for sets. */
    private final AtomicLong heldBytes = new AtomicLong();

    private long liveBytes;

    /** The zones that have been paid for since the last collection have this mark. */
    private int mark = 1;

    InternedZones(MemoryAccount memory) {
        this.memory = memory;
        Arrays.setAll(stripes, _ -> new Stripe());
    }

    /** The sets whose hashes agree in some bits, under one lock. */
    private final class Stripe {
        volatile @Nullable ZoneSet[] sets = {};

        /** A hash table. A slot has a set's hash in its high half and one more than its index in the low half, or else is 0. */
        long[] slots = new long[2];

        boolean[] kept = {};
        int count;

        /** No lower index is free. */
        int firstFree;

        long unchargedBytes;

        synchronized int intern(ZoneSet set, int hash) {
            int mask = slots.length - 1;
            for (int slot = hash >>> STRIPE_BITS & mask; slots[slot] != 0; slot = slot + 1 & mask) {
                int index = (int) slots[slot] - 1;
                if ((int) (slots[slot] >> Integer.SIZE) == hash && set.hasSameZones(requireNonNull(sets[index]))) {
                    return index;
                }
            }
            if (count == sets.length) {
                grow();
            }
            @Nullable ZoneSet[] all = sets;
            while (all[firstFree] != null) {
                firstFree++;
            }
            all[firstFree] = set;
            count++;
            enter((long) hash << Integer.SIZE | firstFree + 1);
            unchargedBytes += set.mark(mark);
            if (unchargedBytes > BYTES_PER_CHARGE) {
                memory.take(unchargedBytes);
                heldBytes.addAndGet(unchargedBytes);
                unchargedBytes = 0;
            }
            return firstFree;
        }

        private void enter(long content) {
            int mask = slots.length - 1;
            int slot = (int) (content >>> (Integer.SIZE + STRIPE_BITS)) & mask;
            while (slots[slot] != 0) {
                slot = slot + 1 & mask;
            }
            slots[slot] = content;
        }

        private void grow() {
            int capacity = Math.max(4, 2 * count);
            if (capacity > (LIMIT - FIRST) / STRIPES) {
                throw MemoryAccount.full();
            }
            memory.take((capacity - count) * (2L * Long.BYTES + Integer.BYTES + 1));
            sets = Arrays.copyOf(sets, capacity);
            kept = new boolean[capacity];
            rehash(2 * capacity);
        }

        private void rehash(int length) {
            long[] old = slots;
            slots = new long[length];
            for (long content : old) {
                if (content != 0 && sets[(int) content - 1] != null) {
                    enter(content);
                }
            }
        }

        /** Frees the sets that were not kept, and returns the bytes of the others. */
        long sweep() {
            @Nullable ZoneSet[] all = sets;
            long bytes = 0;
            for (int index = 0; index < all.length; index++) {
                ZoneSet set = all[index];
                if (set != null && kept[index]) {
                    bytes += set.mark(mark);
                } else if (set != null) {
                    all[index] = null;
                    count--;
                }
            }
            Arrays.fill(kept, false);
            rehash(slots.length);
            firstFree = 0;
            unchargedBytes = 0;
            return bytes;
        }
    }

    int intern(ZoneSet set) {
        int hash = set.hash();
        int stripe = hash & STRIPES - 1;
        return FIRST + (stripes[stripe].intern(set, hash) << STRIPE_BITS | stripe);
    }

    ZoneSet get(int number) {
        return requireNonNull(stripes[number & STRIPES - 1].sets[(number - FIRST) >> STRIPE_BITS]);
    }

    /** See {@link ClockSets#garbage}. */
    double garbage(long roots) {
        long added = heldBytes.get() - liveBytes;
        if (added < liveBytes / 4 + LEAST_BYTES_IF_SHORT) {
            return 0;
        }
        return memory.roomBytes() < 2 * added
                ? Double.POSITIVE_INFINITY
                : (double) added / (LEAST_BYTES_TO_COLLECT + liveBytes + Long.BYTES * roots);
    }

    boolean isCrowded() {
        return stripes[0].count > LIMIT / STRIPES / 6;
    }

    void collect(ClockSets.Roots roots, Crew crew) {
        crew.run(member -> roots.updatePart(this::keep, member, crew.size()));
        mark++;
        AtomicLong live = new AtomicLong();
        crew.forEach(STRIPES, (_, stripe) -> live.addAndGet(stripes[stripe].sweep()));
        liveBytes = Math.min(live.get(), heldBytes.get());
        memory.giveBack(heldBytes.getAndSet(liveBytes) - liveBytes);
    }

    private int keep(int number) {
        if (number >= FIRST) {
            stripes[number & STRIPES - 1].kept[(number - FIRST) >> STRIPE_BITS] = true;
        }
        return number;
    }
}
