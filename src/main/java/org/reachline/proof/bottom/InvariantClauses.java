package org.reachline.proof.bottom;

import static org.reachline.proof.bottom.AffineSpace.CONSTANT;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Transition.Test;

/** Tells a solver that one of its markings is reachable, as far as the invariants show. Not thread-safe. */
final class InvariantClauses {
    /** An inequality is left out if its terms, times its bound, are more. */
    private static final long MOST_PARTIAL_SUMS = 20_000;

    private final Solver solver;
    private final ConditionLiterals marking;
    private final Literals literals;

    /** A literal that adds a positive weight to a sum. */
    private record Term(int literal, long weight) {}

    InvariantClauses(Solver solver, ConditionLiterals marking, Literals literals) {
        this.solver = solver;
        this.marking = marking;
        this.literals = literals;
    }

    void add(Pairs pairs) {
        for (int literal = 0; literal < literals.size(); literal++) {
            int own = marking.of(literals.test(literal));
            if (pairs.single.get(literal)) {
                BitSet excluded = (BitSet) pairs.single.clone();
                excluded.andNot(pairs.partnersOf(literal));
                excluded.clear(0, (literal | 1) + 1);
                excluded.stream().forEach(other -> solver.add(-own, -marking.of(literals.test(other))));
            } else {
                solver.add(-own);
            }
        }
    }

    void add(List<Int2LongMap> equations, int[] limits) {
        for (Int2LongMap equation : equations) {
            addNotAbove(equation, 1, limits);
            addNotAbove(equation, -1, limits);
        }
    }

    /** The literals tell an interval for each place. Says that the least value which these leave a multiple of an equation is not above 0. */
    private void addNotAbove(Int2LongMap equation, int sign, int[] limits) {
        List<Term> terms = new ArrayList<>();
        long room = -sign * equation.get(CONSTANT);
        for (int place : equation.keySet()
                .intStream()
                .filter(own -> own != CONSTANT)
                .sorted()
                .toArray()) {
            long weight = sign * equation.get(place);
            if (weight > 0) {
                long least = 0;
                for (Test level : literals.levelsOf(place)) {
                    terms.add(new Term(marking.of(level), Math.multiplyExact(weight, level.threshold() - least)));
                    least = level.threshold();
                }
            } else if (limits[place] == PlaceInvariants.UNBOUNDED) {
                return;
            } else {
                long most = limits[place];
                room = Math.addExact(room, Math.multiplyExact(-weight, most));
                for (Test level : literals.levelsOf(place).reversed()) {
                    if (level.threshold() <= most) {
                        terms.add(new Term(
                                -marking.of(level), Math.multiplyExact(-weight, most - level.threshold() + 1)));
                        most = level.threshold() - 1L;
                    }
                }
            }
        }
        long total = terms.stream().mapToLong(Term::weight).reduce(0, Math::addExact);
        if (terms.stream().allMatch(term -> term.weight > 0) && total > room) {
            addAtMost(terms, total, room);
        }
    }

    private void addAtMost(List<Term> terms, long total, long room) {
        if (terms.stream().allMatch(term -> total - term.weight <= room)) {
            solver.add(terms.stream().mapToInt(term -> -term.literal));
        } else if (Math.min(room, total - room) <= MOST_PARTIAL_SUMS / terms.size()) {
            // For each room that the terms so far may leave, a variable that says that the rest must fit into it.
            Map<Long, Integer> rooms = Map.of(room, solver.truth);
            long rest = total;
            for (Term term : terms) {
                rest -= term.weight;
                Map<Long, Integer> next = new HashMap<>();
                for (Map.Entry<Long, Integer> own : rooms.entrySet()) {
                    solver.add(-own.getValue(), fitting(own.getKey(), rest, next));
                    solver.add(-own.getValue(), -term.literal, fitting(own.getKey() - term.weight, rest, next));
                }
                rooms = next;
            }
        }
    }

    private int fitting(long room, long rest, Map<Long, Integer> rooms) {
        if (room < 0 || room >= rest) {
            return room < 0 ? -solver.truth : solver.truth;
        }
        return rooms.computeIfAbsent(room, _ -> solver.newVariable());
    }
}
