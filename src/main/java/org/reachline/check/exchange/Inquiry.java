package org.reachline.check.exchange;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/**
 * The questions that one property asks, as far as their answers are known. It notes each other question and guesses its answer, so that
 * the questions that would follow are noted too. A guess only chooses questions: a verdict counts if none was made. Not thread-safe.
 */
final class Inquiry {
    final Model model;
    final List<TaskRegion> regions;

    private final Map<TaskQuestion, Verdict> known;
    private final Set<TaskQuestion> open = new LinkedHashSet<>();
    private final Map<Integer, TaskRegion> byEntry = new HashMap<>();
    private boolean guessed;
    private boolean needsWholeGraph;

    /** A question that is known to be undecided is guessed, and not asked again. */
    Inquiry(Model model, List<TaskRegion> regions, Map<TaskQuestion, Verdict> known) {
        this.model = model;
        this.regions = regions;
        this.known = known;
        regions.forEach(region -> region.entries().forEach(entry -> byEntry.put(entry, region)));
    }

    Set<TaskQuestion> open() {
        return open;
    }

    boolean hasGuessed() {
        return guessed;
    }

    boolean needsWholeGraph() {
        return needsWholeGraph;
    }

    /** Says that the tasks cannot decide it one by one, unless that rests on a guess. */
    void giveUpOnTasks() {
        needsWholeGraph |= !guessed;
    }

    TaskRegion regionOf(int entry) {
        return Objects.requireNonNull(byEntry.get(entry));
    }

    boolean isEntry(int configuration) {
        return byEntry.containsKey(configuration);
    }

    /** Asks what it can do without. If that could not be answered, nothing is guessed. */
    Optional<Verdict> askAside(TaskQuestion question) {
        return known.containsKey(question) ? peek(question) : ask(question);
    }

    Optional<Verdict> ask(TaskQuestion question) {
        Optional<Verdict> answer = peek(question);
        guessed |= answer.isEmpty();
        if (!known.containsKey(question)) {
            open.add(question);
        }
        return answer;
    }

    /**
     * Tells whether a formula about a region holds at one of some of its entries, or else guesses. It claims what it would guess, so that
     * a task seeks a trace only if that is wrong.
     */
    boolean holds(TaskRegion region, List<Integer> entries, StateFormula formula, ClaimScope scope, boolean guess) {
        return peek(region, entries, formula, scope).orElseGet(() -> {
            var _ = ask(question(region, entries, formula, scope, guess));
            return guess;
        });
    }

    /** Does the same for a formula whose trace is of no use. */
    boolean holdsUntraced(
            TaskRegion region, List<Integer> entries, StateFormula formula, ClaimScope scope, boolean guess) {
        return peek(region, entries, formula, scope).orElseGet(() -> {
            var _ = ask(question(region, entries, formula, scope, true));
            return guess;
        });
    }

    /** Tells the same without asking, if that is known. */
    Optional<Boolean> peek(TaskRegion region, List<Integer> entries, StateFormula formula, ClaimScope scope) {
        if (isPlain(formula)) {
            return Optional.of(plainEntry(region, entries, formula).isPresent());
        }
        return peek(question(region, entries, formula, scope, true))
                .map(Verdict::holds)
                .or(() -> peek(question(region, entries, formula, scope, false)).map(verdict -> !verdict.holds()));
    }

    /** Returns the path that shows a formula to hold at one of some entries. It returns nothing if it does not hold, or must guess. */
    Optional<Verdict.Trace> path(TaskRegion region, List<Integer> entries, StateFormula formula, ClaimScope scope) {
        if (isPlain(formula)) {
            return plainEntry(region, entries, formula)
                    .map(entry -> new Verdict.Trace(entry, List.of(), Verdict.Trace.NO_LOOP, Witness.Path.WHOLE));
        }
        return peek(region, entries, formula, scope).orElse(true)
                ? ask(question(region, entries, formula, scope, false)).map(Verdict::trace)
                : Optional.empty();
    }

    private Optional<Verdict> peek(TaskQuestion question) {
        return Optional.ofNullable(known.get(question)).filter(verdict -> !verdict.equals(Verdict.UNDECIDED));
    }

    private static boolean isPlain(StateFormula formula) {
        return formula instanceof StateFormula.Marking || formula.equals(Folding.TRUE) || formula.equals(Folding.FALSE);
    }

    private Optional<Integer> plainEntry(TaskRegion region, List<Integer> entries, StateFormula formula) {
        return entries.stream()
                .filter(entry -> formula instanceof StateFormula.Marking(List<Formula> formulas)
                        ? formulas.get(region.configurations().indexOf(entry))
                                .holds(State.declared(model, entry).marking())
                        : formula.equals(Folding.TRUE))
                .findFirst();
    }

    /** Fairness is left out where it has no bearing, so that more properties share the question. */
    private static TaskQuestion question(
            TaskRegion region, List<Integer> entries, StateFormula formula, ClaimScope scope, boolean claimed) {
        QuestionSetting setting = QuestionSetting.of(region);
        return new TaskQuestion(
                setting,
                new Claim.Holds(
                        Folding.having(claimed, setting.atAny(entries, formula)),
                        setting.extend(scope.bearingOn(formula).select(region.configurations()))));
    }
}
