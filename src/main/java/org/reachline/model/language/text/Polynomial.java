package org.reachline.model.language.text;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;

/**
 * A number as written in a module, multiplied out so that it can be compared without values for the parameters.
 *
 * @param coefficients by the parameters that each term multiplies, which are sorted. The constant term has none.
 */
record Polynomial(Map<List<String>, BigInteger> coefficients) {
    static final Polynomial ZERO = of(BigInteger.ZERO);

    static Polynomial of(BigInteger constant) {
        return new Polynomial(Map.of(List.of(), constant));
    }

    static Polynomial ofParameter(String name) {
        return new Polynomial(Map.of(List.of(name), BigInteger.ONE));
    }

    /** @param spend is told the size of each product before that is worked out, and may throw */
    static Polynomial of(
            Operand number,
            Function<Numeral, Polynomial> literals,
            Function<Name, Polynomial> names,
            LongConsumer spend) {
        return switch (number) {
            case Numeral literal -> literals.apply(literal);
            case Reference name -> names.apply(name.first());
            case Arithmetic arithmetic -> {
                Polynomial value = of(arithmetic.first(), literals, names, spend);
                for (Arithmetic.Operation operation : arithmetic.rest()) {
                    Polynomial right = of(operation.operand(), literals, names, spend);
                    value = switch (operation.operator()) {
                        case PLUS -> value.plus(right);
                        case MINUS -> value.minus(right);
                        case TIMES -> value.times(right, spend);
                        case MODULO -> value.modulo(right, spend);
                    };
                }
                yield value;
            }
        };
    }

    Polynomial plus(Polynomial other) {
        Map<List<String>, BigInteger> sum = new HashMap<>(coefficients);
        other.coefficients.forEach((term, coefficient) -> sum.merge(term, coefficient, BigInteger::add));
        return new Polynomial(sum);
    }

    Polynomial minus(Polynomial other) {
        return plus(new Polynomial(Maps.transformValues(other.coefficients, BigInteger::negate)));
    }

    private Polynomial times(Polynomial other, LongConsumer spend) {
        spend.accept(size() * other.size());
        Map<List<String>, BigInteger> product = new HashMap<>();
        coefficients.forEach((left, first) -> other.coefficients.forEach((right, second) -> product.merge(
                Stream.concat(left.stream(), right.stream()).sorted().toList(),
                first.multiply(second),
                BigInteger::add)));
        return new Polynomial(product);
    }

    /** The remainder of anything but two constants is a further unknown, which is not negative either. */
    private Polynomial modulo(Polynomial other, LongConsumer spend) {
        Set<List<String>> constant = ZERO.coefficients.keySet();
        BigInteger divisor = other.coefficients.getOrDefault(List.of(), BigInteger.ZERO);
        if (coefficients.keySet().equals(constant)
                && other.coefficients.keySet().equals(constant)
                && divisor.signum() > 0) {
            return new Polynomial(Map.copyOf(Maps.transformValues(coefficients, value -> value.mod(divisor))));
        }
        spend.accept(size() + other.size());
        return ofParameter(Hashing.murmur3_128()
                .hashUnencodedChars(terms() + " % " + other.terms())
                .toString());
    }

    private List<String> terms() {
        return coefficients.entrySet().stream().map(Object::toString).sorted().toList();
    }

    private long size() {
        return coefficients.entrySet().stream()
                .mapToLong(term -> 1L + term.getKey().size() + term.getValue().bitLength() / Long.SIZE)
                .sum();
    }

    /** No argument is negative, so it is enough that no coefficient is larger. */
    boolean isAtMost(Polynomial other) {
        return other.minus(this).coefficients.values().stream().allMatch(coefficient -> coefficient.signum() >= 0);
    }
}
