package org.reachline.proof;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Fairness;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.proof.line.ModeOfLine;

/**
 * A way to operate a line so that its switches open: no faults, each repair, and no operator's step that undoes what a switch waits for.
 * So a stop button is pressed, and the line runs out. Any way is sound, as long as a path can keep it. This one can be kept from each state, since its
 * fair transitions start steps, and none of its rare ones ever has to.
 *
 * @param operators the {@code anytime} transitions that it takes, all of which are fair. The others are rare, and never fire.
 */
record RunOutPolicy(Fairness fairness, Fires operators) {
    static RunOutPolicy of(ModeCluster cluster, Fairness declared) {
        BitSet awaited = new BitSet();
        cluster.modes.stream()
                .flatMap(mode -> cluster.line.switchesFrom(mode).stream())
                .filter(change -> !change.declared().urgent())
                .forEach(change -> addAwaited(change.guard().whole(), true, awaited));
        List<Fires> operators = new ArrayList<>(List.of(cluster.line.noTransitions()));
        List<Fires> rare = new ArrayList<>();
        for (int station : cluster.graph.stations.stream().toArray()) {
            for (Fires step : cluster.line.anytimeTransitionsOf(station)) {
                boolean taken = (isAmong(step, declared.fair()) || cluster.isOperators(step, station))
                        && !isAmong(step, declared.rare())
                        && !takesFrom(step, awaited, cluster);
                (taken ? operators : rare).add(step);
            }
        }
        declared.rare().stream()
                .filter(line -> fallsDue(line, cluster) && FairLines.isAvoidable(line, declared, cluster.line))
                .forEach(rare::add);
        List<Fires> fair = new ArrayList<>(operators);
        declared.fair().stream()
                .filter(line -> fallsDue(line, cluster) && !isAmong(line, rare))
                .forEach(fair::add);
        return new RunOutPolicy(Fairness.of(fair, rare), Fires.anyOf(operators));
    }

    /** Adds the places on which a guard wants tokens. */
    private static void addAwaited(Formula guard, boolean value, BitSet awaited) {
        switch (guard) {
            case Formula.Not(Formula operand) -> addAwaited(operand, !value, awaited);
            case Formula.And(List<Formula> operands) -> operands.forEach(part -> addAwaited(part, value, awaited));
            case Formula.Or(List<Formula> operands) -> operands.forEach(part -> addAwaited(part, value, awaited));
            case Formula.Comparison test -> {
                if (value && test.relation() == Formula.Relation.AT_LEAST) {
                    test.left().places().forEach(awaited::set);
                }
            }
        }
    }

    private static boolean isAmong(Fires steps, List<Fires> lines) {
        return lines.stream()
                .anyMatch(line -> IntStream.range(0, steps.transitions().size())
                        .anyMatch(mode -> !Collections.disjoint(
                                steps.transitions().get(mode),
                                line.transitions().get(mode))));
    }

    private static boolean takesFrom(Fires step, BitSet places, ModeCluster cluster) {
        return cluster.modes.stream().anyMatch(mode -> {
            ModeOfLine own = cluster.line.mode(mode);
            return step.transitions().get(mode).stream()
                    .flatMap(index -> own.net().transitions().get(index).takes().stream())
                    .anyMatch(take -> places.get(own.linePlaces()[take.place()]));
        });
    }

    private static boolean fallsDue(Fires line, ModeCluster cluster) {
        return cluster.modes.stream()
                .allMatch(mode -> line.transitions().get(mode).stream()
                        .map(cluster.line.mode(mode).net().transitions()::get)
                        .allMatch(Transition::fallsDue));
    }
}
