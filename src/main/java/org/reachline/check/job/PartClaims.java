package org.reachline.check.job;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.states.markings.PartialFormulas;

/**
 * Puts a model's claims to its parts, and joins their verdicts. Immutable.
 *
 * <p>Claims speak of the whole graph, which is then one part. The exception is a lone count of the states with some markings,
 * as a query asks for. It adds up over the same parts that a check has, and so their kept graphs answer it.
 */
final class PartClaims {
    private final Model model;
    private final List<Claim> claims;
    private final boolean addsUp;

    PartClaims(Model model, List<Claim> claims) {
        this.model = model;
        this.claims = claims;
        // A verdict's trace does not name its entry.
        addsUp = claims.size() == 1
                && claims.getFirst() instanceof Claim.Count(StateFormula.Marking _)
                && new KeepGroups(model, false)
                        .possibleEntries(new BitSet()).values().stream().allMatch(entries -> entries.size() == 1);
    }

    boolean needWholeGraph() {
        return !claims.isEmpty() && !addsUp;
    }

    /** Returns those for a part with some configurations. A part in which nothing can count is not asked. */
    List<Claim> of(List<Integer> configurations) {
        return claims.stream()
                .map(claim -> claim.select(configurations))
                .filter(claim -> !addsUp || !countsNothing(claim))
                .toList();
    }

    List<Verdict> undecided() {
        return Collections.nCopies(claims.size(), Verdict.UNDECIDED);
    }

    /** Takes answers that cover the model's graph, and what gives the routes to some of their entries. */
    List<Verdict> join(List<PartAnswer> answers, Function<List<Integer>, Routes> routesTo) {
        if (!addsUp) {
            return answers.stream()
                    .flatMap(answer -> answer.verdicts().stream())
                    .toList();
        }
        List<PartAnswer> meeting = answers.stream()
                .filter(answer -> answer.verdicts().stream().anyMatch(verdict -> verdict.trace() != null))
                .toList();
        Map<Integer, Witness> lastExits = routesTo.apply(
                        meeting.stream().map(PartClaims::entryOf).toList())
                .lastExits();
        return List.of(new Verdict(
                true,
                meeting.stream()
                        .map(answer -> answer.verdicts().getFirst().value())
                        .reduce(BigInteger.ZERO, BigInteger::add),
                meeting.stream()
                        .map(answer -> fromInitialState(answer, lastExits))
                        .min(Comparator.comparingInt(trace -> trace.path() == Witness.Path.WHOLE
                                ? trace.moves().size()
                                : Integer.MAX_VALUE))
                        .orElse(null)));
    }

    private Verdict.Trace fromInitialState(PartAnswer answer, Map<Integer, Witness> lastExits) {
        Verdict.Trace within =
                Objects.requireNonNull(answer.verdicts().getFirst().trace());
        if (within.path() != Witness.Path.WHOLE) {
            return within;
        }
        List<Move> backwards = new ArrayList<>(within.moves().reversed());
        for (int entry = entryOf(answer); entry != model.initial(); ) {
            Witness exit = Objects.requireNonNull(lastExits.get(entry));
            backwards.add(new Move.Reconfigure(0, exit.goal().index()));
            backwards.addAll(exit.moves().reversed());
            if (exit.traceLeftOut() || backwards.size() > Witness.MAX_MOVES) {
                return Verdict.Trace.leftOut(exit.traceLeftOut() ? exit.path() : Witness.Path.TOO_LONG);
            }
            entry = exit.entry();
        }
        return new Verdict.Trace(
                model.initial(), List.copyOf(backwards.reversed()), Verdict.Trace.NO_LOOP, Witness.Path.WHOLE);
    }

    private static int entryOf(PartAnswer answer) {
        return answer.part().entries().iterator().next();
    }

    private static boolean countsNothing(Claim claim) {
        return claim instanceof Claim.Count(StateFormula.Marking marking)
                && marking.formulas().stream()
                        .map(formula -> PartialFormulas.fill(formula, Map.of(), _ -> false)
                                .formula())
                        .allMatch(PartialFormulas.NEVER::equals);
    }
}
