package org.reachline.platform.memory;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.reachline.platform.failure.NoVerdictException;

/**
 * What one owner of large arrays has taken from a {@link MemoryPool}. Closing it gives everything back. Thread-safe.
 *
 * <p>Every method that takes memory throws {@link NoVerdictException} if the pool has too little.
 */
public final class MemoryAccount implements AutoCloseable {
    private static final int LONGEST_ARRAY = Integer.MAX_VALUE - 8;

    private final MemoryPool pool;
    private final AtomicLong heldBytes = new AtomicLong();

    /** These two are shared with all accounts that descend from the same first one by {@link #newAccount}. */
    private final AtomicLong familyBytes;

    private final AtomicReference<NoVerdictException> familyRefusal;

    public MemoryAccount(MemoryPool pool) {
        this(pool, new AtomicLong(), new AtomicReference<>());
    }

    private MemoryAccount(MemoryPool pool, AtomicLong familyBytes, AtomicReference<NoVerdictException> familyRefusal) {
        this.pool = pool;
        this.familyBytes = familyBytes;
        this.familyRefusal = familyRefusal;
    }

    /** Returns another account with the same pool, of the same family. Each is closed by itself. */
    public MemoryAccount newAccount() {
        return new MemoryAccount(pool, familyBytes, familyRefusal);
    }

    /** Returns what all accounts of its family hold. */
    public long familyBytes() {
        return familyBytes.get();
    }

    /** Returns the last refusal that the pool gave an account of its family, even if its owner went on without the memory. */
    public Optional<NoVerdictException> familyRefusal() {
        return Optional.ofNullable(familyRefusal.get());
    }

    public long heldBytes() {
        return heldBytes.get();
    }

    /** Returns about how much more the pool would grant. */
    public long roomBytes() {
        return pool.surelyGrantedBytes() - pool.usedBytes();
    }

    /** Returns its family's part of that room, if each user of the pool gets a part in proportion to what it holds. */
    public long shareOfRoomBytes() {
        return (long) (roomBytes() * Math.min(1, (familyBytes() + 1.0) / (pool.usedBytes() + 1.0)));
    }

    /** Returns the pool's limit. */
    public long limitBytes() {
        return pool.limitBytes();
    }

    public void take(long bytes) {
        try {
            pool.reserve(bytes);
        } catch (NoVerdictException refusal) {
            familyRefusal.set(refusal);
            throw refusal;
        }
        heldBytes.addAndGet(bytes);
        familyBytes.addAndGet(bytes);
    }

    public void giveBack(long bytes) {
        pool.release(bytes);
        heldBytes.addAndGet(-bytes);
        familyBytes.addAndGet(-bytes);
    }

    public int[] newInts(long length) {
        take(length * Integer.BYTES);
        return new int[checked(length)];
    }

    public long[] newLongs(long length) {
        take(length * Long.BYTES);
        return new long[checked(length)];
    }

    /** Returns a copy of another length, and gives back the original. Both count while they are copied. */
    public long[] resize(long[] array, long length) {
        take(length * Long.BYTES);
        long[] copy = Arrays.copyOf(array, checked(length));
        free(array);
        return copy;
    }

    public int[] resize(int[] array, long length) {
        take(length * Integer.BYTES);
        int[] copy = Arrays.copyOf(array, checked(length));
        free(array);
        return copy;
    }

    public void free(int[] array) {
        giveBack((long) array.length * Integer.BYTES);
    }

    public void free(long[] array) {
        giveBack((long) array.length * Long.BYTES);
    }

    @Override
    public void close() {
        giveBack(heldBytes());
    }

    private static int checked(long length) {
        if (length > LONGEST_ARRAY) {
            throw full();
        }
        return (int) length;
    }

    /** Returns the failure for a table that one thread cannot address, whatever the memory. */
    public static NoVerdictException full() {
        return new NoVerdictException(
                NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory: one thread's tables are at their largest");
    }
}
