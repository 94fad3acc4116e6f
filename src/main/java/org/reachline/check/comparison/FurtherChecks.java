package org.reachline.check.comparison;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.Switch;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.task.CheckOptions;

/**
 * Checks variants of the two models, for facts that their own results lack. Most variants have the graph of their model, whose count is
 * then reused. All share one time limit. Thread-safe.
 */
final class FurtherChecks {
    private static final FindingRules ALLOWING_ALL =
            new FindingRules(EnumSet.allOf(Allowance.class), ImmutableSetMultimap.of(), Set.of(), Set.of());
    /** The time for a count that a job with {@code --verdicts-only} has not asked for, if it has no time limit. */
    private static final long UNASKED_COUNT_MILLIS = 60_000;

    private final RevisionComparer.Checker checker;
    private final CheckOptions options;
    private final Executor steps;
    private final Stopwatch age;

    /** @param steps runs whatever follows a check */
    FurtherChecks(RevisionComparer.Checker checker, CheckOptions options, Executor steps) {
        this(checker, options.forFollowUps(), steps, Stopwatch.createStarted());
    }

    private FurtherChecks(RevisionComparer.Checker checker, CheckOptions options, Executor steps, Stopwatch age) {
        this.checker = checker;
        this.options = options;
        this.steps = steps;
        this.age = age;
    }

    /** Returns a model with other nets and switches, which allows all that a check could find in it. */
    static ParsedModel askingNothing(Model original, List<Configuration> nets, List<Switch> switches) {
        return new ParsedModel(
                        new Model(nets, switches, original.rules(), original.initial(), original.unit()), List.of())
                .asking(ALLOWING_ALL, List.of());
    }

    /** Returns checks that count the states, and so measure every time. Is empty if these do. */
    Optional<FurtherChecks> counting() {
        if (!options.verdictsOnly()) {
            return Optional.empty();
        }
        CheckOptions counts = options.withVerdictsOnly(false);
        return Optional.of(
                options.timeLimitMillis() > 0
                        ? new FurtherChecks(checker, counts, steps, age)
                        : new FurtherChecks(checker, counts.within(UNASKED_COUNT_MILLIS), steps));
    }

    CompletableFuture<Result> check(ParsedModel variant) {
        long limit = options.timeLimitMillis();
        return checker.check(
                        () -> variant,
                        limit > 0
                                ? options.within(
                                        Math.max(1, limit - age.elapsed().toMillis()))
                                : options)
                .thenApplyAsync(result -> result, steps);
    }

    /** Answers yes to each question whose claim fails. */
    <Q> CompletableFuture<Answers<Q>> refute(ParsedModel model, Map<Q, Property> claims) {
        return judge(model, claims, verdict -> Optional.of(!verdict.holds()));
    }

    /**
     * Answers each question by the verdict on a claim.
     *
     * @param claims for each question, the claim as a property of any name
     * @param model has the configurations that the claims are about. Its own properties are left out.
     */
    <Q> CompletableFuture<Answers<Q>> judge(
            ParsedModel model, Map<Q, Property> claims, Function<PropertyResult, Optional<Boolean>> answer) {
        if (claims.isEmpty()) {
            return CompletableFuture.completedFuture(Answers.none());
        }
        Map<Q, String> names = new LinkedHashMap<>();
        List<Property> properties = new ArrayList<>();
        claims.forEach((question, claim) -> {
            String name = "question " + names.size();
            names.put(question, name);
            properties.add(new Property(name, claim.claim(), claim.location(), "", claim.configuration()));
        });
        return check(model.asking(model.findingRules(), properties)).thenApply(result -> {
            Map<String, PropertyResult> verdicts = new HashMap<>();
            if (result instanceof Result.Judged judged) {
                judged.properties().forEach(verdict -> verdicts.put(verdict.name(), verdict));
            }
            Map<Q, Optional<Boolean>> answers = Maps.transformValues(
                    names, name -> Optional.ofNullable(verdicts.get(name)).flatMap(answer));
            return Answers.of(names.keySet(), answers::get);
        });
    }
}
