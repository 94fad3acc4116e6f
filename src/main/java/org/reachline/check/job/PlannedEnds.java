package org.reachline.check.job;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.reachline.decide.EndSearch;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.interpreter.StateSearch;

/**
 * Tells the standstills that are findings from those whose every path leads to a deadlock that the model allows. Not
 * thread-safe.
 *
 * <p>Engines know nothing of planned ends, and show one standstill in a configuration. If that one is planned, another
 * may hide behind it. The formulas of {@link IdleMoves} usually rule that out, or lead to it. Otherwise the model is
 * searched state by state, which settles only a small one. An interruption leaves open what it has not settled.
 */
final class PlannedEnds {
    private final Model model;
    private final FindingRules rules;
    private final Interpreter interpreter;
    private final StandstillSearch standstills;
    private final List<List<Switch>> switchesFrom;

    /** The planned ends, and the configurations from which switches lead to one. */
    private final Set<Integer> mayEnd = new HashSet<>();

    private final EndSearch ends;
    private final IdentityHashMap<Witness, Optional<Witness>> judged = new IdentityHashMap<>();

    /** @param undecided the configurations in which a standstill that is a finding was neither found nor ruled out */
    record Standstills(List<Witness> witnesses, Set<Integer> undecided) {}

    PlannedEnds(Model model, FindingRules rules) {
        this.model = model;
        this.rules = rules;
        interpreter = new Interpreter(model);
        ends = new EndSearch(interpreter, this::isEnd, new SearchBudget(EndSearch.MOST_WORK));
        standstills = new StandstillSearch(model, interpreter);
        switchesFrom = model.switchesBySource().stream()
                .map(indexes -> indexes.stream().map(model.switches()::get).toList())
                .toList();
        ListMultimap<Integer, Switch> byTarget = Multimaps.index(model.switches(), Switch::target);
        Traverser.<Integer>forGraph(target -> Lists.transform(byTarget.get(target), Switch::source))
                .breadthFirst(IntStream.range(0, model.configurations().size())
                        .filter(this::isEnd)
                        .boxed()
                        .toList())
                .forEach(mayEnd::add);
    }

    /** Returns what the engines are to check in a configuration, as an invariant. */
    Optional<Formula> watch(int configuration) {
        return mayEnd.contains(configuration)
                ? IdleMoves.ruledOut(
                        model.configurations().get(configuration), switchesFrom.get(configuration), this::isDetour)
                : Optional.empty();
    }

    /**
     * Returns the witness of a standstill that is a finding, if that of a standstill or of a broken {@link #watch} is
     * known to show one.
     */
    Optional<Witness> unplanned(Witness witness) {
        int configuration = witness.goal().configuration();
        if (!isJudged(configuration)) {
            return Optional.empty();
        }
        return mayEnd.contains(configuration)
                ? Interruption.unlessInterrupted(() -> judged.computeIfAbsent(witness, this::judge))
                        .orElse(Optional.empty())
                : Optional.of(witness);
    }

    /** Whether every standstill in a configuration is a finding. */
    boolean isSurelyUnplanned(int configuration) {
        return isJudged(configuration) && !mayEnd.contains(configuration);
    }

    /**
     * Returns the standstills that are findings and that {@link #unplanned} does not show.
     *
     * @param all the witnesses of a complete check
     * @param isWatch accepts the goals that stand for a broken {@link #watch}
     * @param unknown the configurations of which the engines have not told whether they have a standstill
     */
    Standstills hidden(List<Witness> all, Predicate<Goal> isWatch, Set<Integer> unknown) {
        Set<Integer> open = new TreeSet<>();
        Set<Integer> shown = new HashSet<>();
        Set<Integer> deadlocked = new HashSet<>();
        Set<Integer> unproved = new HashSet<>();
        for (Witness witness : all) {
            Goal goal = witness.goal();
            if (goal.kind() == Goal.Kind.DEADLOCK) {
                deadlocked.add(goal.configuration());
            } else if (goal.kind() == Goal.Kind.STANDSTILL || isWatch.test(goal)) {
                (isWatch.test(goal) ? unproved : open).add(goal.configuration());
                unplanned(witness).ifPresent(_ -> shown.add(goal.configuration()));
            }
        }
        open.removeIf(
                configuration -> unknown.contains(configuration) || surelyEnds(configuration, deadlocked, unproved));
        Predicate<Integer> settled = configuration -> !isJudged(configuration) || shown.contains(configuration);
        open.removeIf(settled);
        List<Witness> found = open.isEmpty() ? List.of() : search(open);
        unknown.stream().filter(settled.negate()).forEach(open::add);
        return new Standstills(found, open);
    }

    /** Where the watches hold, a standstill has a few anytime steps, one switch to a planned end, and a few more. */
    private boolean surelyEnds(int configuration, Set<Integer> deadlocked, Set<Integer> unproved) {
        boolean mayStepToDeadlock = deadlocked.contains(configuration)
                && !isEnd(configuration)
                && model.configurations().get(configuration).transitions().stream()
                        .anyMatch(Transition::anytime);
        return !mayStepToDeadlock
                && !unproved.contains(configuration)
                && switchesFrom.get(configuration).stream()
                        .allMatch(change -> isDetour(change) || !unproved.contains(change.target()));
    }

    private Optional<Witness> judge(Witness witness) {
        try {
            return witness.traceLeftOut() || !isUnplanned(endOf(witness))
                    ? Optional.empty()
                    : Optional.of(new Witness(
                            standstillIn(witness.goal().configuration()), witness.entry(), witness.moves()));
        } catch (NoVerdictException _) {
            return Optional.empty(); // It stays open, so that a complete check must settle it in another way.
        }
    }

    private State endOf(Witness witness) {
        return interpreter
                .replay(State.declared(model, witness.entry()), witness.moves())
                .end();
    }

    /** Takes the configurations that it settles out of the set. */
    private List<Witness> search(Set<Integer> open) {
        List<Witness> found = new ArrayList<>();
        StateSearch search = new StateSearch(model, interpreter, ends.budget());
        try {
            search.run(List.of(model.initial()), state -> {
                ends.hold(state);
                if (open.contains(state.configuration()) && isUnplanned(state)) {
                    found.add(search.witness(standstillIn(state.configuration()), state));
                    open.remove(state.configuration());
                }
                return open.isEmpty();
            });
            open.clear();
        } catch (NoVerdictException | CancellationException _) {
            // What was found until then still holds.
        }
        return found;
    }

    private boolean isUnplanned(State state) {
        return standstills.isStandstill(state) && ends.mayMissAllEnds(state);
    }

    private boolean isDetour(Switch change) {
        return isEnd(change.source()) || !isEnd(change.target());
    }

    private boolean isEnd(int configuration) {
        return rules.isPlannedEnd(nameOf(configuration));
    }

    private boolean isJudged(int configuration) {
        return !rules.allows(Allowance.NO_STANDSTILL, nameOf(configuration));
    }

    private String nameOf(int configuration) {
        return model.configurations().get(configuration).name();
    }

    private static Goal standstillIn(int configuration) {
        return new Goal(Goal.Kind.STANDSTILL, configuration, 0);
    }
}
