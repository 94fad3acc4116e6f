package org.reachline.proof.cover;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Formula;

/**
 * A formula that reads packed markings, as a row of tests that each name the next one. A test asks whether some bits of one word, read as a number,
 * lie in a range. So it covers a comparison of one place with a number, or a whole conjunction of places that hold one token at most. Immutable.
 */
final class PackedFormula {
    /** Stand for the next test once the answer is known. */
    private static final int HOLDS = -1;

    private static final int FAILS = -2;

    /** A test has these numbers. Any other comparison has no mask, and the index of its {@link Sums} for a word. */
    private static final int WORD = 0;

    private static final int MASK = 1;
    private static final int LOWEST = 2;
    private static final int SPAN = 3;
    private static final int IF_SO = 4;
    private static final int IF_NOT = 5;

    private final MarkingFields fields;
    private final long[] tests;
    private final Sums[] sums;
    private final int first;

    private record Sums(Formula.Comparison test, int[] left, int[] right) {}

    /** Writes the tests from the last to the first. Its methods take what follows if their formula holds and if not, and return where it begins. */
    private static final class Writer {
        final MarkingFields fields;
        final LongArrayList tests = new LongArrayList();
        final List<Sums> sums = new ArrayList<>();

        Writer(MarkingFields fields) {
            this.fields = fields;
        }

        int write(Formula formula, int ifSo, int ifNot) {
            return switch (formula) {
                case Formula.Not(Formula operand) -> write(operand, ifNot, ifSo);
                case Formula.And(List<Formula> operands) -> writeAll(operands, true, ifSo, ifNot);
                case Formula.Or(List<Formula> operands) -> writeAll(operands, false, ifNot, ifSo);
                case Formula.Comparison test -> writeComparison(test, ifSo, ifNot);
            };
        }

        /** Asks whether all operands have one value. Those that come down to a bit are asked first, a word at a time. */
        private int writeAll(List<Formula> operands, boolean wanted, int ifSo, int ifNot) {
            long[] read = new long[fields.words];
            long[] values = new long[fields.words];
            int next = ifSo;
            for (Formula operand : operands.reversed()) {
                if (!addBit(operand, wanted, read, values)) {
                    next = wanted ? write(operand, next, ifNot) : write(operand, ifNot, next);
                }
            }
            for (int word = 0; word < read.length; word++) {
                next = read[word] == 0 ? next : add(word, read[word], values[word], 0, next, ifNot);
            }
            return next;
        }

        /** Returns false unless the formula tells the two values of one bit apart, which is not read yet. */
        private boolean addBit(Formula formula, boolean wanted, long[] read, long[] values) {
            if (formula instanceof Formula.Not(Formula operand)) {
                return addBit(operand, !wanted, read, values);
            }
            if (!(formula instanceof Formula.Comparison test) || !hasOnePlace(test)) {
                return false;
            }
            int word = fields.wordOf(test.left().places().getFirst());
            long bit = fields.maskOf(test.left().places().getFirst());
            if (Long.bitCount(bit) > 1 || holdsWith(test, 0) == holdsWith(test, 1) || (read[word] & bit) != 0) {
                return false;
            }
            read[word] |= bit;
            values[word] |= holdsWith(test, 1) == wanted ? bit : 0;
            return true;
        }

        private static boolean hasOnePlace(Formula.Comparison test) {
            return test.left().places().size() == 1
                    && test.left().constant() == 0
                    && test.right().places().isEmpty();
        }

        private static boolean holdsWith(Formula.Comparison test, long tokens) {
            return test.relation().holds(tokens, test.right().constant());
        }

        private int writeComparison(Formula.Comparison test, int ifSo, int ifNot) {
            if (!hasOnePlace(test)) {
                sums.add(new Sums(
                        test,
                        Ints.toArray(test.left().places()),
                        Ints.toArray(test.right().places())));
                return add(sums.size() - 1, 0, 0, 0, ifSo, ifNot);
            }
            int place = test.left().places().getFirst();
            long number = test.right().constant();
            long above = LongMath.saturatedAdd(number, 1);
            return switch (test.relation()) {
                case EQUAL -> writeRange(place, number, number, ifSo, ifNot);
                case UNEQUAL -> writeRange(place, number, number, ifNot, ifSo);
                case AT_LEAST -> writeRange(place, number, Long.MAX_VALUE, ifSo, ifNot);
                case LESS -> writeRange(place, number, Long.MAX_VALUE, ifNot, ifSo);
                case GREATER -> writeRange(place, above, Long.MAX_VALUE, ifSo, ifNot);
                case AT_MOST -> writeRange(place, above, Long.MAX_VALUE, ifNot, ifSo);
            };
        }

        private int writeRange(int place, long least, long most, int ifSo, int ifNot) {
            long mask = fields.maskOf(place);
            int shift = Long.numberOfTrailingZeros(mask);
            long lowest = Math.max(least, 0);
            long highest = Math.min(most, mask >>> shift);
            return lowest > highest
                    ? ifNot
                    : add(fields.wordOf(place), mask, lowest << shift, (highest - lowest) << shift, ifSo, ifNot);
        }

        private int add(long... test) {
            tests.addElements(tests.size(), test);
            return tests.size() - test.length;
        }
    }

    PackedFormula(Formula formula, MarkingFields fields) {
        this.fields = fields;
        Writer writer = new Writer(fields);
        first = writer.write(formula, HOLDS, FAILS);
        tests = writer.tests.toLongArray();
        sums = writer.sums.toArray(Sums[]::new);
    }

    long heapBytes() {
        return (2 + 3L * sums.length) * SearchMeter.OBJECT_BYTES + SearchMeter.bytesOfInts(2L * tests.length);
    }

    boolean holds(long[] marking) {
        int at = first;
        while (at >= 0) {
            int word = (int) tests[at + WORD];
            boolean passes = tests[at + MASK] == 0
                    ? holds(sums[word], marking)
                    : Long.compareUnsigned((marking[word] & tests[at + MASK]) - tests[at + LOWEST], tests[at + SPAN])
                            <= 0;
            at = (int) tests[at + (passes ? IF_SO : IF_NOT)];
        }
        return at == HOLDS;
    }

    private boolean holds(Sums sides, long[] marking) {
        return sides.test
                .relation()
                .holds(
                        sides.test.left().constant() + tokensOf(sides.left, marking),
                        sides.test.right().constant() + tokensOf(sides.right, marking));
    }

    private long tokensOf(int[] places, long[] marking) {
        long tokens = 0;
        for (int place : places) {
            tokens += fields.tokens(marking, 0, place);
        }
        return tokens;
    }
}
