package org.reachline.states.zones;

import java.math.BigInteger;
import java.util.List;

/** The integers modulo a prime just above 2^61. Elements are from 0 up to below the prime. Products use Montgomery's reduction. Immutable. */
final class PrimeField {
    /** Each prime has more than so many bits. */
    static final int BITS = 61;

    static final PrimeField FIRST =
            new PrimeField(BigInteger.ONE.shiftLeft(BITS).nextProbablePrime());

    private final BigInteger modulus;
    private final long prime;

    /** Of the prime, modulo 2^64. */
    private final long inverse;

    /** 2^128 in the field. */
    private final long radixSquared;

    private PrimeField(BigInteger modulus) {
        this.modulus = modulus;
        prime = modulus.longValueExact();
        inverse = modulus.modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue();
        radixSquared = BigInteger.ONE.shiftLeft(2 * Long.SIZE).mod(modulus).longValueExact();
    }

    PrimeField next() {
        return new PrimeField(modulus.nextProbablePrime());
    }

    long plus(long one, long other) {
        long sum = one + other - prime;
        return sum + (sum >> 63 & prime);
    }

    long negate(long value) {
        return value == 0 ? 0 : prime - value;
    }

    long times(long one, long other) {
        return reducedProduct(reducedProduct(one, other), radixSquared);
    }

    long divide(long value, int divisor) {
        return times(value, BigInteger.valueOf(divisor).modInverse(modulus).longValueExact());
    }

    /** Scales the coefficients of a polynomial, which come from the highest down, so that {@link #evaluate} needs one reduction for each. */
    long[] prepare(long[] coefficients) {
        long[] scaled = coefficients.clone();
        for (int end = scaled.length - 1; end > 0; end--) {
            for (int index = 0; index < end; index++) {
                scaled[index] = reducedProduct(scaled[index], radixSquared);
            }
        }
        return scaled;
    }

    /** Returns a prepared polynomial's value at a number whose magnitude is below the prime. */
    long evaluate(long[] prepared, long at) {
        long value = prepared[0];
        for (int index = 1; index < prepared.length; index++) {
            value = plus(reducedProduct(value, at), prepared[index]);
        }
        return value;
    }

    /** Returns the product divided by 2^64. */
    private long reducedProduct(long one, long other) {
        long reduced = Math.multiplyHigh(one, other) - Math.multiplyHigh(one * other * inverse, prime);
        return reduced + (reduced >> 63 & prime);
    }

    /** Returns the least natural number that has some remainders in the first of some fields. */
    static BigInteger combine(List<PrimeField> fields, long[] remainders) {
        BigInteger number = BigInteger.valueOf(remainders[0]);
        BigInteger product = BigInteger.ONE;
        for (int index = 1; index < remainders.length; index++) {
            product = product.multiply(fields.get(index - 1).modulus);
            BigInteger modulus = fields.get(index).modulus;
            BigInteger lacking = BigInteger.valueOf(remainders[index]).subtract(number);
            number = number.add(
                    lacking.multiply(product.modInverse(modulus)).mod(modulus).multiply(product));
        }
        return number;
    }
}
