package org.reachline.check.comparison;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.CheckOptions;

/**
 * Settles what the texts cannot: whether an edit has made old urgent switches take a fault from an obligation's sight. It checks the
 * revision once more with those switches not urgent. That adds every path that they cut short, so what still holds has missed nothing.
 */
record UrgencyTrial(Sources revised, Result.Complete own, Map<Subject, Doubt> doubts) {
    /** The model may be unbounded without its urgent switches, so it gets about 16 times the revision's states, and at least a million. */
    private static final int FURTHER_STATE_BITS = 4;

    private static final int LEAST_STATE_BITS = 20;

    /** Names an obligation of the old model. */
    record Subject(Obligation.Kind kind, String name, HashCode meaning, String where) {
        Subject(Obligation one) {
            this(one.kind(), one.name(), one.meaning(), one.where());
        }
    }

    /** The revision's invariant or property that must hold, though the switches of some names are not urgent. */
    record Doubt(String rule, Set<String> switches) {}

    /** @param remarks say why other doubts remain */
    record Outcome(Set<Subject> cleared, List<String> remarks) {
        static final Outcome NONE = new Outcome(Set.of(), List.of());
    }

    CompletableFuture<Outcome> run(RevisionComparer.Checker checker, CheckOptions options, Executor steps) {
        if (open().findAny().isEmpty()) {
            return CompletableFuture.completedFuture(new Outcome(doubts.keySet(), List.of()));
        }
        int bits = Math.clamp(own.states().bitLength() + FURTHER_STATE_BITS, LEAST_STATE_BITS, Long.SIZE - 2);
        return checker.check(
                        this::model, options.forFollowUps().withMaxStates(Math.min(options.maxStates(), 1L << bits)))
                .thenApplyAsync(this::judge, steps);
    }

    private Stream<Doubt> open() {
        return doubts.values().stream().filter(doubt -> !doubt.switches().isEmpty());
    }

    private Set<String> rules() {
        return Stream.concat(open().map(Doubt::rule), Stream.of(Allowance.FAIR_PATH_EXISTS.word()))
                .collect(Collectors.toSet());
    }

    private ParsedModel model() {
        Set<String> rules = rules();
        return ModelReader.parseWithoutUrgency(
                        revised,
                        open().flatMap(doubt -> doubt.switches().stream()).collect(Collectors.toSet()))
                .withProperties(property -> rules.contains(property.name()));
    }

    private Outcome judge(Result tried) {
        if (tried instanceof Result.Unanswered none) {
            return new Outcome(Set.of(), List.of("the check without urgent switches has no verdict: " + none.error()));
        }
        Set<String> unproven = Sets.intersection(
                rules(),
                Stream.concat(
                                Sets.difference(Set.copyOf(Findings.of(tried)), Set.copyOf(Findings.of(own))).stream()
                                        .map(Finding::rule),
                                ((Result.Complete) tried).undecided().stream().map(undecided -> undecided.name()))
                        .collect(Collectors.toSet()));
        return new Outcome(
                unproven.contains(Allowance.FAIR_PATH_EXISTS.word())
                        ? Set.of()
                        : Set.copyOf(Maps.filterValues(doubts, doubt -> !unproven.contains(doubt.rule()))
                                .keySet()),
                unproven.stream()
                        .sorted()
                        .map(rule -> rule + " is not shown to hold without urgent switches")
                        .toList());
    }
}
