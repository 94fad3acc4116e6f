package org.reachline.check.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Configuration;
import org.reachline.model.Fairness;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Place;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/**
 * A region as a task that takes claims about its whole graph. Immutable.
 *
 * <p>Such a task has one entry. So a region with several, or one that is asked about the wait from an entry, gets a further
 * configuration: a <i>root</i>, which is left at once for any of those. Exits lead outside, or else each to a further configuration: a
 * <i>sink</i>, in which the response of a {@code leads to} comes after a fixed time, or never.
 *
 * @param starts the entries that the root leads to; empty if there is no root
 * @param sinks the time for each target of an exit, in their order; empty if the exits lead outside
 */
public record QuestionSetting(TaskRegion region, List<Integer> starts, List<Long> sinks) {
    /** The time of a sink in which the response never comes. */
    static final long NEVER = -1;

    static QuestionSetting of(TaskRegion region) {
        return new QuestionSetting(region, region.entries().size() > 1 ? region.entries() : List.of(), List.of());
    }

    /** Whether it is the very task that counts the region's states. */
    public boolean isPlain() {
        return starts.isEmpty() && sinks.isEmpty();
    }

    /** Returns the task with some claims. It seeks nothing else. */
    public Task task(Model model, List<Claim> claims) {
        List<Configuration> nets = new ArrayList<>();
        region.configurations()
                .forEach(index -> nets.add(model.configurations().get(index).withInvariants(List.of())));
        sinks.forEach(time -> nets.add(waiting(time)));
        List<Integer> targets = region.targets(model);
        List<Switch> switches = new ArrayList<>();
        for (int index : region.switches()) {
            Switch change = model.switches().get(index);
            int source = position(change.source());
            int sink = targets.indexOf(change.target());
            switches.add(
                    sink >= 0 && sinks.isEmpty()
                            ? change.leadingOutside(source, false)
                            : change.between(source, sink < 0 ? position(change.target()) : own() + sink));
        }
        if (!starts.isEmpty()) {
            nets.add(waiting(NEVER));
            starts.forEach(start -> switches.add(new Switch(
                    "enter", root(), position(start), Formula.always(), List.of(), false, true, false, Location.NONE)));
        }
        int entry = starts.isEmpty() ? position(region.entries().getFirst()) : root();
        return new Task(new Model(nets, switches, model.rules(), entry), List.of(entry), false, false, claims);
    }

    /** Turns a verdict of that task into the model's terms. Its trace then begins at an entry, and ends where it leaves the region. */
    public Verdict lift(Verdict verdict) {
        Verdict.Trace trace = verdict.trace();
        if (trace == null || trace.path() != Witness.Path.WHOLE) {
            return verdict;
        }
        int entry = starts.isEmpty() ? region.entries().getFirst() : starts.getFirst();
        int loop = trace.loop();
        List<Move> moves = new ArrayList<>();
        for (Move move : trace.moves()) {
            if (!(move instanceof Move.Reconfigure(long delay, int index))) {
                moves.add(move);
            } else if (index >= region.switches().size()) {
                entry = starts.get(index - region.switches().size());
                loop = Math.max(Verdict.Trace.NO_LOOP, loop - 1);
            } else {
                moves.add(new Move.Reconfigure(delay, region.switches().get(index)));
                if (region.exits().contains(region.switches().get(index))) {
                    break;
                }
            }
        }
        return verdict.withTrace(new Verdict.Trace(entry, List.copyOf(moves), loop, Witness.Path.WHOLE));
    }

    /** Takes a formula about the region, and returns one that holds at the start if that holds at one of some entries. */
    StateFormula atAny(List<Integer> entries, StateFormula formula) {
        return starts.isEmpty()
                ? extend(formula)
                : Folding.existsNext(Folding.and(
                        in(index -> index < own()
                                && entries.contains(region.configurations().get(index))),
                        extend(formula)));
    }

    /** Returns a {@code leads to} of the region for this task. Its waits begin only in the region, and go on into the sinks. */
    Claim.LeadsTo extend(Claim.LeadsTo claim) {
        StateFormula trigger =
                claim.trigger() instanceof StateFormula.Fires ? extend(claim.trigger()) : inRegion(claim.trigger());
        return new Claim.LeadsTo(
                trigger, response(claim.response()), claim.least(), claim.limit(), extend(claim.scope()));
    }

    /** Returns a claim on the wait that begins at the root. It fails unless that takes no time, so it has a trace for every other. */
    Claim.LeadsTo waitFromRoot(StateFormula response) {
        return new Claim.LeadsTo(in(index -> index == root()), response(response), 0);
    }

    ClaimScope extend(ClaimScope scope) {
        Fairness fairness = scope.hasFairness()
                ? scope.fairness()
                        .select(padded(IntStream.range(0, own()).boxed().toList(), Fairness.NOWHERE))
                : scope.fairness();
        return new ClaimScope(List.of(), fairness, scope.progressing());
    }

    private StateFormula response(StateFormula response) {
        if (response instanceof StateFormula.Fires steps) {
            return extend(
                    steps,
                    sinks.stream()
                            .map(time -> time == NEVER ? List.<Integer>of() : List.of(0))
                            .toList());
        }
        Formula over = new Formula.Not(new Transition.Test(0, 1, true).formula());
        return isPlain()
                ? response
                : Folding.or(
                        inRegion(response),
                        Folding.marking(IntStream.range(0, size())
                                .mapToObj(index -> index < own() ? new Formula.Or(List.of()) : over)
                                .toList()));
    }

    /** The result means the same in the region's states, since its paths make nothing of the sinks. */
    private StateFormula extend(StateFormula formula) {
        return isPlain()
                ? formula
                : switch (formula) {
                    case StateFormula.Marking marking ->
                        new StateFormula.Marking(padded(marking.formulas(), Formula.always()));
                    case StateFormula.Fires steps -> extend(steps, List.of());
                    case StateFormula.FiresUnless _ ->
                        throw new IllegalArgumentException("a wait with an excuse is not exchanged");
                    case StateFormula.Deadlock _ -> formula;
                    case StateFormula.Not not -> new StateFormula.Not(extend(not.operand()));
                    case StateFormula.And and ->
                        new StateFormula.And(
                                and.operands().stream().map(this::extend).toList());
                    case StateFormula.ExistsNext next -> Folding.existsNext(inRegion(next.operand()));
                    case StateFormula.ExistsUntil until ->
                        Folding.existsUntil(extend(until.through()), inRegion(until.goal()));
                    case StateFormula.AllUntil until ->
                        new StateFormula.AllUntil(
                                extend(until.through()), StateFormula.not(inRegion(StateFormula.not(until.goal()))));
                };
    }

    private StateFormula inRegion(StateFormula formula) {
        return isPlain() ? formula : Folding.and(in(index -> index < own()), extend(formula));
    }

    private StateFormula.Fires extend(StateFormula.Fires steps, List<List<Integer>> ofSinks) {
        return new StateFormula.Fires(padded(
                Stream.concat(steps.transitions().stream(), ofSinks.stream()).toList(), List.of()));
    }

    private <T> List<T> padded(List<T> items, T filling) {
        return Stream.concat(items.stream(), Collections.nCopies(size() - items.size(), filling).stream())
                .toList();
    }

    private StateFormula in(IntPredicate positions) {
        return StateFormula.in(size(), positions);
    }

    /** Returns a net with one token, which a step takes after some time. */
    private static Configuration waiting(long time) {
        List<Transition> steps = time == NEVER
                ? List.of()
                : List.of(new Transition(
                        "beyond.respond",
                        List.of(new Transition.Take(0, 1, time, time)),
                        List.of(),
                        List.of(),
                        List.of(),
                        false,
                        false,
                        Location.NONE));
        Instance instance = new Instance(
                "beyond", "Beyond", List.of(0), time == NEVER ? List.of() : List.of(0), List.of(), Location.NONE);
        return new Configuration(
                "Beyond", List.of(new Place("beyond.waiting", 1)), steps, List.of(), List.of(instance), Location.NONE);
    }

    private int position(int configuration) {
        return region.configurations().indexOf(configuration);
    }

    private int own() {
        return region.configurations().size();
    }

    private int root() {
        return own() + sinks.size();
    }

    private int size() {
        return root() + (starts.isEmpty() ? 0 : 1);
    }
}
