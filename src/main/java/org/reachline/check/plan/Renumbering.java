package org.reachline.check.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/** Turns the indexes of one task into those of another with the same canonical form. Immutable. */
final class Renumbering {
    private final int[] configurations;
    private final int[][] places;
    private final int[][] transitions;
    private final int[] switches;

    Renumbering(CanonicalNumbering from, CanonicalNumbering to) {
        configurations = translation(from.configurations(), to.configurations());
        switches = translation(from.switches(), to.switches());
        places = new int[configurations.length][];
        transitions = new int[configurations.length][];
        for (int canonical = 0; canonical < from.configurations().length; canonical++) {
            int own = from.configurations()[canonical];
            places[own] = translation(from.places()[canonical], to.places()[canonical]);
            transitions[own] = translation(from.transitions()[canonical], to.transitions()[canonical]);
        }
    }

    /** Returns a formula in a form that is mostly equal for those that differ only in the order of their operands. */
    static Formula sorted(Formula formula) {
        return rename(formula, place -> place);
    }

    int configuration(int index) {
        return configurations[index];
    }

    /** The caller does not change the array. */
    int[] places(int configuration) {
        return places[configuration];
    }

    /** The caller does not change the array. */
    int[] transitions(int configuration) {
        return transitions[configuration];
    }

    Share share(int configuration, Share share) {
        return new Share(
                share.states(), share.edges(), transitions(configuration, share.neverFired()), share.switchOnly());
    }

    /** Returns them ascending. */
    private List<Integer> transitions(int configuration, List<Integer> indexes) {
        return indexes.stream()
                .map(index -> transitions[configuration][index])
                .sorted()
                .toList();
    }

    /** Returns it {@link #sorted}. */
    Formula formula(int configuration, Formula formula) {
        return rename(formula, place -> places[configuration][place]);
    }

    /** Returns the same path as that to a goal of the other task. */
    Witness witness(Model source, Witness witness, Goal goal) {
        return witness.entry() == Witness.UNKNOWN_ENTRY
                ? Witness.untraced(goal, witness.path())
                : new Witness(
                        goal,
                        configurations[witness.entry()],
                        moves(source, witness.entry(), witness.moves()),
                        witness.path());
    }

    Verdict verdict(Model source, Verdict verdict) {
        return verdict.mapTrace(this::configuration, (entry, moves) -> moves(source, entry, moves));
    }

    /** The moves start in a configuration, and stay within the task. */
    List<Move> moves(Model source, int start, List<Move> moves) {
        List<Move> renumbered = new ArrayList<>();
        int current = start;
        for (Move move : moves) {
            switch (move) {
                case Move.Fire(long delay, List<Integer> fired) ->
                    renumbered.add(new Move.Fire(delay, transitions(current, fired)));
                case Move.Reconfigure(long delay, int index) -> {
                    renumbered.add(new Move.Reconfigure(delay, switches[index]));
                    current = source.switches().get(index).target();
                }
            }
        }
        return renumbered;
    }

    private static Formula rename(Formula formula, IntUnaryOperator places) {
        return switch (formula) {
            case Formula.Not not -> new Formula.Not(rename(not.operand(), places));
            case Formula.And and -> new Formula.And(rename(and.operands(), places));
            case Formula.Or or -> new Formula.Or(rename(or.operands(), places));
            case Formula.Comparison(Formula.Sum left, Formula.Relation relation, Formula.Sum right) ->
                new Formula.Comparison(rename(left, places), relation, rename(right, places));
        };
    }

    private static List<Formula> rename(List<Formula> operands, IntUnaryOperator places) {
        return operands.stream()
                .map(operand -> rename(operand, places))
                .sorted(Comparator.comparingInt(Formula::hashCode))
                .toList();
    }

    private static Formula.Sum rename(Formula.Sum sum, IntUnaryOperator places) {
        return new Formula.Sum(
                sum.places().stream().map(places::applyAsInt).sorted().toList(), sum.constant());
    }

    private static int[] translation(int[] from, int[] to) {
        int[] translated = new int[Arrays.stream(from).max().orElse(-1) + 1];
        for (int canonical = 0; canonical < from.length; canonical++) {
            translated[from[canonical]] = to[canonical];
        }
        return translated;
    }
}
