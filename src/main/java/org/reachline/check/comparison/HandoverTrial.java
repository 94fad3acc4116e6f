package org.reachline.check.comparison;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.comparison.Handover.Reach;
import org.reachline.check.comparison.ProbeCheck.Evidence;
import org.reachline.model.language.ParsedModel;
import org.reachline.platform.concurrent.Interruption;

/**
 * Settles what the texts cannot: whether an edit has made old urgent switches take more from an obligation. One further check of
 * each model clears the obligation if it still sees each step that it saw, no step newly comes only out of its sight, and it would
 * hold where the switches lead, unless the old model broke it there too.
 */
record HandoverTrial(ParsedModel old, ParsedModel revised, Map<Subject, Doubt> doubts) {
    /** Names an obligation of the old model. */
    record Subject(Obligation.Kind kind, String name, HashCode meaning, String where) {
        Subject(Obligation one) {
            this(one.kind(), one.name(), one.meaning(), one.where());
        }
    }

    record Doubt(Handover before, Handover after) {
        /** Returns the revision's probes, without those that the old model fails. */
        Stream<ClaimProbe> due(Evidence old) {
            return Maps.filterKeys(after.probes(), key -> {
                        ClaimProbe earlier = before.probes().get(key);
                        return earlier == null || !old.fails(earlier);
                    })
                    .values()
                    .stream();
        }
    }

    /** @param error why a check has no verdict, so that it clears nothing */
    record Outcome(Set<Subject> cleared, @Nullable String error) {
        static final Outcome NONE = new Outcome(Set.of(), null);
    }

    /** The two checks share one time limit. */
    CompletableFuture<Outcome> run(RevisionComparer.Checker checker, Executor steps) {
        Stopwatch spent = Stopwatch.createStarted();
        Stream<ClaimProbe> earlier = doubts.values().stream().flatMap(doubt -> doubt.before.probes().values().stream());
        return ask(new ProbeCheck(old, earlier), checker, Duration.ZERO, steps, before -> {
            Stream<ClaimProbe> due = doubts.values().stream().flatMap(doubt -> doubt.due(before));
            return ask(
                    new ProbeCheck(revised, due),
                    checker,
                    spent.elapsed(),
                    steps,
                    after -> CompletableFuture.completedFuture(new Outcome(cleared(before, after), null)));
        });
    }

    private static CompletableFuture<Outcome> ask(
            ProbeCheck check,
            RevisionComparer.Checker checker,
            Duration spent,
            Executor steps,
            Function<Evidence, CompletableFuture<Outcome>> then) {
        return checker.check(check::model, spent)
                .thenComposeAsync(
                        result -> {
                            Interruption.poll();
                            return result instanceof Result.Unanswered none
                                    ? CompletableFuture.completedFuture(new Outcome(Set.of(), none.error()))
                                    : then.apply(check.new Evidence((Result.Complete) result));
                        },
                        steps);
    }

    private Set<Subject> cleared(Evidence before, Evidence after) {
        Map<List<Reach>, Boolean> compared = new HashMap<>();
        return Set.copyOf(Maps.filterValues(
                        doubts,
                        doubt -> doubt.due(before).allMatch(after::holds)
                                && compared.computeIfAbsent(
                                        List.of(doubt.before.reach(), doubt.after.reach()),
                                        _ -> keepsStepsInSight(doubt, before, after)))
                .keySet());
    }

    /** A transition that the revision has deleted is not missed. */
    private boolean keepsStepsInSight(Doubt doubt, Evidence before, Evidence after) {
        Reach was = doubt.before.reach();
        Reach is = doubt.after.reach();
        Set<String> lost = Sets.difference(seen(was, before), seen(is, after));
        return unseen(was, before).containsAll(unseen(is, after))
                && is.watched().stream()
                        .flatMap(index -> revised.model().configurations().get(index).transitions().stream())
                        .noneMatch(transition -> lost.contains(transition.name()));
    }

    private static Set<String> seen(Reach reach, Evidence evidence) {
        return evidence.fired(reach.instances(), reach.watched());
    }

    private static Set<String> unseen(Reach reach, Evidence evidence) {
        return Sets.difference(evidence.fired(reach.instances(), reach.unwatched()), seen(reach, evidence));
    }
}
