package org.reachline.platform.memory;

/** The Java heap, as a {@link MemoryPool} sees it. */
public interface Heap {
    /** A heap that has room for everything and takes nothing. */
    Heap BOUNDLESS = new Heap() {
        @Override
        public long largestBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public long takenBytes() {
            return 0;
        }

        @Override
        public void shrink() {}
    };

    /** Returns the size to which it may grow. */
    long largestBytes();

    /** Returns the size to which its old part may grow, where large arrays live. */
    default long oldBytes() {
        return oldPartOf(largestBytes());
    }

    /** Returns the old part of a heap whose young part grows with it. */
    static long oldPartOf(long heapBytes) {
        return (long) (0.9 * heapBytes);
    }

    /** Returns what it has taken from the machine, garbage and free room included. */
    long takenBytes();

    /** Returns the size below which it never shrinks. */
    default long leastBytes() {
        return 0;
    }

    /** Returns the memory of the machine or container that it is in. */
    default long machineBytes() {
        return Long.MAX_VALUE;
    }

    /** Gives the machine back what it does not need. That may pause the process. */
    void shrink();

    /** Says that no engine holds anything, so that a collection would be short, and spare the next task a long one. */
    default void tidy() {}
}
