package org.reachline.states.encoding.structure;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.Optional;
import java.util.SortedMap;

/** A vector of whole numbers, most of them 0. Immutable. */
record SparseVector(int[] indexes, long[] values) {
    /** Past this, products could overflow. */
    private static final long LARGEST = Integer.MAX_VALUE;

    /** Leaves out the zeros. */
    static SparseVector of(SortedMap<Integer, Long> entries) {
        return new SparseVector(
                entries.keySet().stream()
                        .filter(index -> entries.getOrDefault(index, 0L) != 0)
                        .mapToInt(Integer::intValue)
                        .toArray(),
                entries.values().stream()
                        .filter(value -> value != 0)
                        .mapToLong(Long::longValue)
                        .toArray());
    }

    int size() {
        return indexes.length;
    }

    long get(int index) {
        int position = Arrays.binarySearch(indexes, index);
        return position < 0 ? 0 : values[position];
    }

    /**
     * Returns, in lowest terms, a positive multiple of this vector plus the multiple of another that makes one entry 0,
     * or nothing if the numbers grow too large. Both have that entry.
     */
    Optional<SparseVector> cancel(int index, SparseVector other) {
        long ownFactor = Math.abs(other.get(index));
        long otherFactor = -get(index) * Long.signum(other.get(index));
        int[] sumIndexes = new int[size() + other.size()];
        long[] sums = new long[sumIndexes.length];
        int size = 0;
        long divisor = 0;
        for (int own = 0, theirs = 0; own < size() || theirs < other.size(); ) {
            int next = Math.min(indexAt(own), other.indexAt(theirs));
            long sum = indexAt(own) == next ? ownFactor * values[own++] : 0;
            sum += other.indexAt(theirs) == next ? otherFactor * other.values[theirs++] : 0;
            if (sum != 0) {
                sumIndexes[size] = next;
                sums[size++] = sum;
                divisor = divisor == 1 ? 1 : LongMath.gcd(divisor, Math.abs(sum));
            }
        }
        for (int position = 0; position < size; position++) {
            sums[position] /= divisor;
            if (Math.abs(sums[position]) > LARGEST) {
                return Optional.empty();
            }
        }
        return Optional.of(new SparseVector(Arrays.copyOf(sumIndexes, size), Arrays.copyOf(sums, size)));
    }

    private int indexAt(int position) {
        return position < size() ? indexes[position] : Integer.MAX_VALUE;
    }
}
