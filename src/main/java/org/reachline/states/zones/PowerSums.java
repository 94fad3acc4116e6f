package org.reachline.states.zones;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.platform.concurrent.Interruption;

/**
 * Counts a zone's points as the sum of q^(x_1 + ... + x_d) over them, at q = 1. One thread uses it at a time.
 *
 * <p>It sums over one row at a time. A row of weight m that runs from L to U gives (q^(mL) - q^(m(U+1))) / (1 - q^m). L and U are each
 * another row plus a constant, so each choice of the binding bound leaves a zone with one row fewer, in which that other row has gained the
 * weight. In the end there are terms q^c / ((1 - q^m_1) ... (1 - q^m_d)). A {@link Denominator} gives their values modulo as many
 * {@link PrimeField primes} as the count needs.
 */
final class PowerSums {
    private static final int STEPS_PER_POLL = 1 << 14;

    private final ZoneStack rests = new ZoneStack();
    private final List<PrimeField> fields = new ArrayList<>();
    private final Denominator empty = Denominator.empty();

    // By the number of rows that are left: which rows may bind the last, and the bounds of the one that does.
    private boolean[][] binding = {};
    private long[][] bounds = {};

    private int[] weights = {};

    /** The sum so far in each field that is in use. */
    private long[] sums = {};

    private long steps;

    long work() {
        return 8 * steps;
    }

    /** Each row of the zone begins at 0. */
    BigInteger count(Zone zone) {
        int bits = 0;
        for (int row = 1; row < zone.size; row++) {
            bits += Long.SIZE - Long.numberOfLeadingZeros(zone.high(row) + 1);
        }
        sums = new long[Math.ceilDiv(bits, PrimeField.BITS)];
        while (fields.size() < sums.length) {
            fields.add(fields.isEmpty() ? PrimeField.FIRST : fields.getLast().next());
        }
        if (weights.length < zone.size) {
            weights = new int[zone.size];
            binding = new boolean[zone.size][zone.size];
            bounds = new long[zone.size][zone.size];
        }
        Arrays.fill(weights, 1);
        eliminate(zone, 0, empty, false);
        return PrimeField.combine(fields, sums);
    }

    /** Adds the sum over a zone, times q to an exponent, over a denominator. */
    private void eliminate(Zone zone, long exponent, Denominator earlier, boolean negative) {
        if (++steps % STEPS_PER_POLL == 0) {
            Interruption.poll();
        }
        int last = zone.size - 1;
        int weight = weights[last];
        Denominator denominator = earlier.times(weight);
        if (last == 1) {
            addTerm(exponent + weight * zone.low(1), denominator, negative);
            addTerm(exponent + weight * (zone.high(1) + 1), denominator, !negative);
            return;
        }
        for (int side = 0; side < 2; side++) {
            boolean upper = side == 1;
            // The lower bounds of a zone are the upper bounds of its transpose.
            int down = upper ? zone.size : 1;
            int across = upper ? 1 : zone.size;
            findBinding(zone.cells, last, down, across);
            for (int row = 0; row < last; row++) {
                if (binding[last][row] && findRest(zone.cells, last, row, down, across)) {
                    long bound = zone.cells[last * down + row * across];
                    weights[row] += weight;
                    eliminate(
                            rests.at(last),
                            exponent + weight * (upper ? bound + 1 : -bound),
                            denominator,
                            negative != upper);
                    weights[row] -= weight;
                }
            }
        }
    }

    /** Marks the rows whose bound on the last one follows from that of no other. */
    private void findBinding(long[] cells, int last, int down, int across) {
        boolean[] binds = binding[last];
        Arrays.fill(binds, 0, last, true);
        for (int row = 0; row < last; row++) {
            for (int other = 0; other < last && binds[row]; other++) {
                binds[row] = other == row
                        || !binds[other]
                        || cells[last * down + other * across] + cells[other * down + row * across]
                                > cells[last * down + row * across];
            }
        }
    }

    /** Makes the zone of the other rows where one of them binds the last, and no earlier one does. Returns false if there is no such point. */
    private boolean findRest(long[] cells, int last, int row, int down, int across) {
        long[] own = bounds[last];
        for (int column = 0; column < last; column++) {
            own[column] = cells[row * down + column * across];
        }
        for (int other = 0; other < last; other++) {
            if (other != row && binding[last][other]) {
                long slack =
                        cells[last * down + other * across] - cells[last * down + row * across] - (other < row ? 1 : 0);
                for (int column = 0; column < last; column++) {
                    own[column] = Math.min(own[column], slack + cells[other * down + column * across]);
                }
            }
        }
        if (own[row] < 0) {
            return false;
        }
        Zone rest = rests.at(last);
        rest.resize(last);
        int restDown = down == 1 ? 1 : last;
        int restAcross = down == 1 ? last : 1;
        for (int i = 0; i < last; i++) {
            long toRow = cells[i * down + row * across];
            for (int j = 0; j < last; j++) {
                rest.cells[i * restDown + j * restAcross] = Math.min(cells[i * down + j * across], toRow + own[j]);
            }
        }
        return true;
    }

    private void addTerm(long exponent, Denominator denominator, boolean negative) {
        for (int index = 0; index < sums.length; index++) {
            PrimeField field = fields.get(index);
            long value = denominator.valueOf(exponent, index, field);
            sums[index] = field.plus(sums[index], negative ? field.negate(value) : value);
        }
    }
}
