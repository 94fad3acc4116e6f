package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Reuse;
import org.reachline.check.Source;
import org.reachline.compose.ComponentUse;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Switch;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/**
 * A task cut out of a model: what some entries of one group may reach within that group. Immutable.
 *
 * @param configurations the model's index of each configuration of the task
 * @param switches the model's index of each switch of the task
 */
record ModelPart(Set<Integer> entries, List<Integer> configurations, List<Integer> switches, CanonicalTask canonical) {
    /** The index of a switch that only the task has. */
    private static final int NOT_IN_MODEL = -1;

    /**
     * @param deadEnds is null unless standstills are sought. It accepts the exits' targets that can never move.
     * @param seeksTimeLock accepts the configurations in which a time lock is a finding
     * @param withoutDeadlock accepts those that get a further exit, which is always open and changes no state
     */
    static ModelPart cut(
            Model model,
            KeepGroups groups,
            Set<Integer> entries,
            @Nullable IntPredicate deadEnds,
            IntPredicate seeksTimeLock,
            IntPredicate withoutDeadlock,
            PartClaims claims) {
        List<Integer> configurations = groups.closureWithinGroup(entries);
        List<Integer> switches = new ArrayList<>(groups.switchesFrom(configurations));
        Map<Integer, Integer> positions = new HashMap<>();
        configurations.forEach(configuration -> positions.put(configuration, positions.size()));
        List<Switch> cutSwitches = new ArrayList<>();
        for (int index : switches) {
            Switch change = model.switches().get(index);
            int source = requireNonNull(positions.get(change.source()));
            cutSwitches.add(
                    groups.leavesGroup(index)
                            ? change.leadingOutside(source, deadEnds != null && deadEnds.test(change.target()))
                            : change.between(source, requireNonNull(positions.get(change.target()))));
        }
        for (int source = 0; source < configurations.size(); source++) {
            if (withoutDeadlock.test(configurations.get(source))) {
                switches.add(NOT_IN_MODEL);
                cutSwitches.add(new Switch(
                        "out",
                        source,
                        Switch.OUTSIDE,
                        Formula.always(),
                        List.of(),
                        false,
                        false,
                        false,
                        Location.NONE));
            }
        }
        Model cut = new Model(
                configurations.stream().map(model.configurations()::get).toList(), cutSwitches, model.rules(), 0);
        Task task = new Task(
                cut,
                entries.stream().map(positions::get).toList(),
                deadEnds != null,
                configurations.stream().anyMatch(seeksTimeLock::test),
                claims.of(configurations));
        return new ModelPart(
                Set.copyOf(entries), configurations, List.copyOf(switches), CanonicalTask.withClaimsApart(task));
    }

    /** Returns the part of one entry, which seeks nothing but its deadlocks, its invariants and some claims. */
    static ModelPart asking(Model model, KeepGroups groups, int entry, List<Claim> claims) {
        return cut(model, groups, Set.of(entry), null, _ -> false, _ -> false, new PartClaims(model, claims));
    }

    /** Returns the part of a task that is a model of its own. */
    static ModelPart of(Task task) {
        return new ModelPart(
                Set.copyOf(task.entries()),
                IntStream.range(0, task.model().configurations().size()).boxed().toList(),
                IntStream.range(0, task.model().switches().size()).boxed().toList(),
                CanonicalTask.withClaimsApart(task));
    }

    /** Returns the same part with other claims, which use its own indexes. */
    ModelPart asking(List<Claim> claims) {
        return new ModelPart(entries, configurations, switches, canonical.asking(claims));
    }

    /** Returns the same model with other invariants in each configuration. */
    static Model withInvariants(Model model, IntFunction<List<Invariant>> invariants) {
        List<Configuration> nets = IntStream.range(0, model.configurations().size())
                .mapToObj(index -> model.configurations().get(index).withInvariants(invariants.apply(index)))
                .toList();
        return new Model(nets, model.switches(), model.rules(), model.initial(), model.unit());
    }

    /** Returns those deadlocks, standstills and violations of the canonical task that a test accepts in the model's terms. */
    List<Goal> goals(Predicate<Goal> accepted) {
        List<Configuration> nets =
                CanonicalTask.decode(canonical.bytes()).model().configurations();
        List<Goal> goals = new ArrayList<>();
        for (int index = 0; index < nets.size(); index++) {
            goals.add(new Goal(Goal.Kind.DEADLOCK, index, 0));
            goals.add(new Goal(Goal.Kind.STANDSTILL, index, 0));
            for (int invariant = 0; invariant < nets.get(index).invariants().size(); invariant++) {
                goals.add(new Goal(Goal.Kind.INVARIANT, index, invariant));
            }
        }
        return goals.stream()
                .filter(goal -> accepted.test(lift(canonical.restore(goal))))
                .toList();
    }

    /** Turns an answer to the canonical task into the model's terms. {@code traces} may leave some out. */
    PartAnswer lift(Answer answer, UnaryOperator<Witness> traces) {
        Outcome outcome = canonical.restore(answer.outcome());
        Map<Integer, Share> shares = new HashMap<>();
        Map<Integer, Reuse> reuse = new HashMap<>();
        for (int index = 0; outcome.complete() && index < configurations.size(); index++) {
            shares.put(configurations.get(index), outcome.shares().get(index));
            reuse.put(configurations.get(index), reuse(answer, index));
        }
        List<Verdict> verdicts = outcome.verdicts().stream()
                .map(verdict -> verdict.mapTrace(
                        configurations::get,
                        (_, moves) -> moves.stream().map(this::lift).toList()))
                .toList();
        return new PartAnswer(
                this, shares, reuse, lift(outcome.witnesses().stream(), traces), verdicts, outcome.knowsTimeLocks());
    }

    /** Turns what was found in the canonical task, which has no answer, into the model's terms. */
    PartAnswer lift(List<Witness> found, UnaryOperator<Witness> traces) {
        return new PartAnswer(
                this, Map.of(), Map.of(), lift(found.stream().map(canonical::restore), traces), List.of(), false);
    }

    private Reuse reuse(Answer answer, int configuration) {
        if (answer.restored().contains(canonical.decodedIndex(configuration))) {
            return new Reuse(Source.STORED, List.of(), List.of(), List.of());
        }
        if (answer.components().isEmpty() && answer.changed().isEmpty()) {
            return new Reuse(answer.source(), List.of(), List.of(), List.of());
        }
        Map<String, Instance> instances = canonical.instancesByDecodedPath(configuration);
        return new Reuse(
                answer.source(),
                names(spaces(answer, false), instances, Instance::path),
                names(spaces(answer, true), instances, Instance::path),
                names(answer.changed().stream(), instances, Instance::module));
    }

    private static Stream<String> spaces(Answer answer, boolean built) {
        return answer.components().stream().filter(use -> use.built() == built).map(ComponentUse::instance);
    }

    private static List<String> names(
            Stream<String> decodedPaths, Map<String, Instance> instances, Function<Instance, String> name) {
        return decodedPaths
                .filter(instances::containsKey)
                .map(instances::get)
                .map(name)
                .distinct()
                .sorted()
                .toList();
    }

    private List<Witness> lift(Stream<Witness> witnesses, UnaryOperator<Witness> traces) {
        return witnesses.map(traces).map(this::lift).toList();
    }

    private Goal lift(Goal goal) {
        int index = goal.kind() == Goal.Kind.EXIT ? switches.get(goal.index()) : goal.index();
        return new Goal(goal.kind(), configurations.get(goal.configuration()), index);
    }

    private Witness lift(Witness witness) {
        return new Witness(
                lift(witness.goal()),
                witness.entry() == Witness.UNKNOWN_ENTRY ? Witness.UNKNOWN_ENTRY : configurations.get(witness.entry()),
                witness.moves().stream().map(this::lift).toList(),
                witness.path());
    }

    private Move lift(Move move) {
        return move instanceof Move.Reconfigure(long delay, int index)
                ? new Move.Reconfigure(delay, switches.get(index))
                : move;
    }
}
