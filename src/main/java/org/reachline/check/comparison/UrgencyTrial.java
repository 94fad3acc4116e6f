package org.reachline.check.comparison;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.Collections;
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
import org.reachline.check.Undecided;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.CheckOptions;

/**
 * Settles what the texts cannot: whether an edit has made old urgent switches take a fault from an obligation's sight. It checks the
 * revision once more, with no urgent switch out of the obligation's configuration. That adds every path that they cut short, so what still holds has missed nothing.
 */
record UrgencyTrial(Sources revised, Result.Complete own, Map<Subject, Doubt> doubts) {
    /** Only urgency may bound the model. So a configuration gets about 16 times the states of the largest in doubt, and at least a million. */
    private static final int FURTHER_STATE_BITS = 4;

    private static final int LEAST_STATE_BITS = 20;

    /** The states of a composed configuration are no measure of work, so the time is limited too. */
    private static final Duration LEAST_TIME = Duration.ofMinutes(10);

    private static final int TIMES_THE_REVISIONS_TIME = 16;

    /** If one of these fails, time or all paths end early, and a claim that holds shows nothing. */
    private static final Set<String> PREMISES =
            Set.of(Allowance.NO_TIME_LOCK.word(), Allowance.FAIR_PATH_EXISTS.word());

    /** Names an obligation of the old model. */
    record Subject(Obligation.Kind kind, String name, HashCode meaning, String where) {
        Subject(Obligation one) {
            this(one.kind(), one.name(), one.meaning(), one.where());
        }
    }

    /** The revision's invariant or property that must hold without urgency, unless that is all it asks for. */
    record Doubt(String rule, boolean asksForUrgency) {}

    /** @param remarks say why other doubts remain */
    record Outcome(Set<Subject> cleared, List<String> remarks) {
        static final Outcome NONE = new Outcome(Set.of(), List.of());
    }

    CompletableFuture<Outcome> run(RevisionComparer.Checker checker, CheckOptions options, Executor steps) {
        return open().isEmpty()
                ? CompletableFuture.completedFuture(new Outcome(doubts.keySet(), List.of()))
                : checker.check(this::model, limited(options.forFollowUps())).thenApplyAsync(this::judge, steps);
    }

    private CheckOptions limited(CheckOptions options) {
        Set<String> sites = sites();
        int largest = own.configurations().stream()
                .filter(row -> sites.contains(row.name()))
                .mapToInt(row -> row.states().bitLength())
                .max()
                .orElse(0);
        int bits = Math.clamp((long) largest + FURTHER_STATE_BITS, LEAST_STATE_BITS, Long.SIZE - 2);
        double seconds = own.work().seconds() + own.work().savedCpuSeconds();
        return options.withMaxStates(Math.min(options.maxStates(), 1L << bits))
                .within(LEAST_TIME
                        .plusSeconds(Math.round(TIMES_THE_REVISIONS_TIME * seconds))
                        .toMillis());
    }

    private Map<Subject, Doubt> open() {
        return Maps.filterValues(doubts, doubt -> !doubt.asksForUrgency());
    }

    private Set<String> sites() {
        return open().keySet().stream().map(Subject::where).collect(Collectors.toSet());
    }

    private Set<String> rules() {
        return Stream.concat(open().values().stream().map(Doubt::rule), PREMISES.stream())
                .collect(Collectors.toSet());
    }

    private ParsedModel model() {
        Set<String> rules = rules();
        return ModelReader.parseWithoutUrgency(revised, sites(), PREMISES)
                .withProperties(property -> rules.contains(property.name()));
    }

    private Outcome judge(Result tried) {
        if (tried instanceof Result.Unanswered none) {
            return new Outcome(
                    Set.of(),
                    List.of("the check without urgent switches, which sets its own limits, has no verdict: "
                            + none.error()));
        }
        Set<Finding> reported = Set.copyOf(Findings.of(own));
        Set<String> unproven = Stream.concat(
                        Findings.of(tried).stream()
                                .filter(found -> PREMISES.contains(found.rule()) || !reported.contains(found))
                                .map(Finding::rule),
                        ((Result.Complete) tried).undecided().stream().map(Undecided::name))
                .filter(rules()::contains)
                .collect(Collectors.toSet());
        return new Outcome(
                Collections.disjoint(unproven, PREMISES)
                        ? Set.copyOf(Maps.filterValues(doubts, doubt -> !unproven.contains(doubt.rule()))
                                .keySet())
                        : Set.of(),
                unproven.stream()
                        .sorted()
                        .map(rule -> rule
                                + (rule.equals(Allowance.DEADLOCK.word())
                                        ? " is not ruled out"
                                        : " is not shown to hold")
                                + " without urgent switches")
                        .toList());
    }
}
