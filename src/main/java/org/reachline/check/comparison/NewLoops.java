package org.reachline.check.comparison;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Configuration;
import org.reachline.model.Fairness;
import org.reachline.model.Property;
import org.reachline.model.ReactionNames;
import org.reachline.model.StateFormula;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.platform.memory.JobBudget;
import org.reachline.semantics.warning.InstantTransitions;
import org.reachline.semantics.warning.Warning;

/**
 * Finds the configurations in which a revision has a new cycle that takes no time, whether or not it allows the warning. Such a cycle
 * freezes every timer, so what they would have brought about is never checked.
 *
 * <p>A result names one cycle at most. So where the old model had one too, a cycle is new if a further transition can fire again
 * without any time passing. A configuration that the old model did not enter is compared with all that it did.
 */
record NewLoops(CheckedModel old, CheckedModel revised, FurtherChecks further) {
    private static final Allowance CYCLE = Allowance.ZERO_TIME_CYCLE;

    private record Repeat(String transition, String configuration) {}

    CompletableFuture<List<Loss>> losses() {
        return loopsIn(revised)
                .thenCompose(now -> now.possible().isEmpty()
                        ? CompletableFuture.completedFuture(List.of())
                        : loopsIn(old).thenCompose(before -> compare(now, before)));
    }

    private CompletableFuture<List<Loss>> compare(Answers<String> now, Answers<String> before) {
        List<Loss> losses = new ArrayList<>();
        Map<Repeat, List<Repeat>> counterparts = new LinkedHashMap<>();
        Set<String> wereEntered = old.perhapsEntered();
        for (String name : now.possible()) {
            Set<String> earlier = wereEntered.contains(name) ? Set.of(name) : wereEntered;
            now.ifNew(name, before, earlier, "there is a new cycle that takes no time")
                    .ifPresentOrElse(
                            statement -> losses.add(new Loss(statement, CYCLE.word(), name)),
                            () -> candidates(revised, name)
                                    .keySet()
                                    .forEach(transition -> counterparts.put(
                                            new Repeat(transition, name),
                                            earlier.stream()
                                                    .filter(before.yes()::contains)
                                                    .map(other -> new Repeat(transition, other))
                                                    .toList())));
        }
        return newRepeats(counterparts)
                .thenApply(more -> Stream.concat(losses.stream(), more.stream()).toList());
    }

    private CompletableFuture<List<Loss>> newRepeats(Map<Repeat, List<Repeat>> counterparts) {
        return repeatsIn(revised, counterparts.keySet()).thenCompose(now -> {
            Map<Repeat, List<Repeat>> asked = Maps.filterKeys(counterparts, now.possible()::contains);
            return repeatsIn(old, asked.values().stream().flatMap(List::stream).toList())
                    .thenApply(before -> asked.entrySet().stream()
                            .flatMap(entry -> now
                                    .ifNew(
                                            entry.getKey(),
                                            before,
                                            entry.getValue(),
                                            entry.getKey().transition + " can newly repeat in no time")
                                    .map(statement -> new Loss(statement, CYCLE.word(), entry.getKey().configuration))
                                    .stream())
                            .toList());
        });
    }

    /** Asks a further check, with the warning denied, unless the model's own has searched all states that may have a cycle. */
    private CompletableFuture<Answers<String>> loopsIn(CheckedModel side) {
        Set<String> entered = side.perhapsEntered();
        List<String> suspects = side.names().stream()
                .filter(name ->
                        entered.contains(name) && !candidates(side, name).isEmpty())
                .toList();
        FindingRules rules = side.parsed.findingRules();
        Answers<String> own = read(side.result, rules.denied().contains(CYCLE), suspects);
        if (!side.isJudged()
                || (own.open().isEmpty() && suspects.stream().noneMatch(name -> rules.allows(CYCLE, name)))) {
            return CompletableFuture.completedFuture(own);
        }
        return further.check(side.parsed.asking(
                        rules.denying(CYCLE), side.decidedPart().properties()))
                .thenApply(result -> read(result, true, suspects));
    }

    private static Answers<String> read(Result result, boolean denied, List<String> configurations) {
        ListedWarnings cycles = new ListedWarnings(result, Warning.Kind.ZERO_TIME_CYCLE, denied);
        return Answers.of(configurations, name -> cycles.about(null, name));
    }

    /** Returns the indexes of the spontaneous transitions that may lie on such a cycle, by their names. A controller's reactions
     * to one cause count as one, since any edit of a block changes their names.
     */
    private static Map<String, List<Integer>> candidates(CheckedModel side, String configuration) {
        Configuration net = side.net(configuration);
        Map<String, List<Integer>> indexes = new LinkedHashMap<>();
        new InstantTransitions(net, side.model().rules(), List.of())
                .spontaneous()
                .forEach(index -> indexes.computeIfAbsent(
                                ReactionNames.spelledCause(
                                        net.transitions().get(index).name()),
                                _ -> new ArrayList<>())
                        .add(index));
        return indexes;
    }

    /** Measures the shortest time of {@code t leads to t}. That fails if {@code t} need not come again, and only a count then gives the time. */
    private CompletableFuture<Answers<Repeat>> repeatsIn(CheckedModel side, Collection<Repeat> questions) {
        Map<String, Map<String, List<Integer>>> candidates = new HashMap<>();
        Map<Repeat, Property> claims = new LinkedHashMap<>();
        for (Repeat question : questions) {
            List<Integer> transitions = candidates
                    .computeIfAbsent(question.configuration, name -> candidates(side, name))
                    .get(question.transition);
            if (transitions != null) {
                claims.put(question, cycleTime(side, question.configuration, transitions));
            }
        }
        return further.judge(side.parsed, claims, NewLoops::mayTakeNoTime)
                .thenCompose(decided -> further.counting()
                        .map(counting -> counting.judge(
                                        side.parsed,
                                        Maps.filterKeys(claims, decided.open()::contains),
                                        NewLoops::mayTakeNoTime)
                                .thenApply(new Answers<>(decided.yes(), Set.of())::and))
                        .orElseGet(() -> CompletableFuture.completedFuture(decided)));
    }

    /** After a count, the lack of a shortest time means that the response never comes. Otherwise it may mean nothing. */
    private static Optional<Boolean> mayTakeNoTime(PropertyResult verdict) {
        if (verdict.least() != null) {
            return Optional.of(verdict.least().signum() == 0);
        }
        boolean takesTime = verdict.atLeast() == null
                ? verdict.provedBy() == null
                : verdict.atLeast().signum() > 0;
        return takesTime ? Optional.of(false) : Optional.empty();
    }

    private static Property cycleTime(CheckedModel side, String configuration, List<Integer> transitions) {
        int site = side.indexOf(configuration);
        int count = side.nets().size();
        JobBudget.spend(count);
        StateFormula fires = new StateFormula.Fires(IntStream.range(0, count)
                .mapToObj(index -> index == site ? transitions : List.<Integer>of())
                .toList());
        ClaimScope scope =
                new ClaimScope(Collections.nCopies(count, ClaimScope.Presence.ABSENT), Fairness.NONE).judging(site);
        return new Property(
                CYCLE.word(),
                new Claim.LeadsTo(fires, fires, 0, Claim.LeadsTo.NO_LIMIT, scope),
                side.net(configuration).location(),
                "",
                configuration);
    }
}
