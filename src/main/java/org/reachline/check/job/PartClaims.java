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
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
 * <p>A local claim is put to the part with its configuration. Any other speaks of the whole graph, which is then one part. The
 * exception is a lone count of the states with some markings, as a query asks for. It adds up over the same parts that a check
 * has, and so their kept graphs answer it.
 */
final class PartClaims {
    private static final Verdict HOLDS = new Verdict(true, null, null);

    private final Model model;
    private final List<Claim> claims;
    private final boolean addsUp;

    PartClaims(Model model, List<Claim> claims) {
        this.model = model;
        this.claims = claims;
        // Kept graphs give paths only from one entry.
        addsUp = claims.size() == 1
                && claims.getFirst() instanceof Claim.Count(StateFormula.Marking _)
                && new KeepGroups(model, false)
                        .possibleEntries(new BitSet()).values().stream().allMatch(entries -> entries.size() == 1);
    }

    boolean needWholeGraph() {
        return !addsUp
                && claims.stream().anyMatch(claim -> !claim.scope().isLocal() && !claim.equals(Claim.Holds.ALWAYS));
    }

    /** Returns the indexes of those for a part with some configurations. A part in which nothing can count is not asked. */
    List<Integer> indexesFor(List<Integer> configurations) {
        return IntStream.range(0, claims.size())
                .filter(index -> {
                    Claim claim = claims.get(index);
                    return !claim.equals(Claim.Holds.ALWAYS)
                            && configurations.stream().anyMatch(claim.scope()::judges)
                            && !(addsUp && countsNothing(claim.select(configurations)));
                })
                .boxed()
                .toList();
    }

    List<Claim> of(List<Integer> configurations) {
        return indexesFor(configurations).stream()
                .map(index -> claims.get(index).select(configurations))
                .toList();
    }

    List<Verdict> undecided() {
        return Collections.nCopies(claims.size(), Verdict.UNDECIDED);
    }

    /**
     * Takes answers that cover the model's graph, and what gives the routes to some of their entries. A claim that no part has is
     * about no state, and holds.
     */
    List<Verdict> join(List<PartAnswer> answers, Function<List<Integer>, Routes> routesTo) {
        List<Integer> entries = answers.stream()
                .flatMap(answer -> answer.verdicts().stream())
                .flatMap(verdict -> Stream.ofNullable(verdict.trace()))
                .map(Verdict.Trace::entry)
                .filter(entry -> entry != Witness.UNKNOWN_ENTRY && entry != model.initial())
                .toList();
        Map<Integer, Witness> lastExits =
                entries.isEmpty() ? Map.of() : routesTo.apply(entries).lastExits();
        if (addsUp) {
            return List.of(sum(answers.stream()
                    .flatMap(answer -> answer.verdicts().stream())
                    .filter(verdict -> verdict.trace() != null)
                    .map(verdict -> fromInitialState(verdict, lastExits))
                    .toList()));
        }
        List<Verdict> verdicts = new ArrayList<>(Collections.nCopies(claims.size(), HOLDS));
        for (PartAnswer answer : answers) {
            List<Integer> indexes = indexesFor(answer.part().configurations());
            for (int asked = 0; asked < indexes.size(); asked++) {
                // A part that has run out of memory is asked again without its claims.
                Verdict verdict = answer.verdicts().isEmpty()
                        ? Verdict.UNDECIDED
                        : answer.verdicts().get(asked);
                verdicts.set(indexes.get(asked), fromInitialState(verdict, lastExits));
            }
        }
        return verdicts;
    }

    private static Verdict sum(List<Verdict> counts) {
        return new Verdict(
                true,
                counts.stream().map(Verdict::value).reduce(BigInteger.ZERO, BigInteger::add),
                counts.stream()
                        .map(count -> Objects.requireNonNull(count.trace()))
                        .min(Comparator.comparingInt(trace -> trace.path() == Witness.Path.WHOLE
                                ? trace.moves().size()
                                : Integer.MAX_VALUE))
                        .orElse(null));
    }

    private Verdict fromInitialState(Verdict verdict, Map<Integer, Witness> lastExits) {
        Verdict.Trace within = verdict.trace();
        if (within == null || within.path() != Witness.Path.WHOLE) {
            return verdict;
        }
        List<Move> backwards = new ArrayList<>(within.moves().reversed());
        for (int entry = within.entry(); entry != model.initial(); ) {
            Witness exit = Objects.requireNonNull(lastExits.get(entry));
            backwards.add(new Move.Reconfigure(0, exit.goal().index()));
            backwards.addAll(exit.moves().reversed());
            if (exit.traceLeftOut() || backwards.size() > Witness.MAX_MOVES) {
                return verdict.withTrace(
                        Verdict.Trace.leftOut(exit.traceLeftOut() ? exit.path() : Witness.Path.TOO_LONG));
            }
            entry = exit.entry();
        }
        int lead = within.loop() == Verdict.Trace.NO_LOOP
                ? 0
                : backwards.size() - within.moves().size();
        return verdict.withTrace(new Verdict.Trace(
                model.initial(), List.copyOf(backwards.reversed()), within.loop() + lead, Witness.Path.WHOLE));
    }

    private static boolean countsNothing(Claim claim) {
        return claim instanceof Claim.Count(StateFormula.Marking marking)
                && marking.formulas().stream()
                        .map(formula -> PartialFormulas.fill(formula, Map.of(), _ -> false)
                                .formula())
                        .allMatch(PartialFormulas.NEVER::equals);
    }
}
