package org.reachline.check.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.compose.ModeClusters;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.model.task.TimeScale;

/**
 * One of a task's {@link ModeClusters}, with all that its lemmas and counts rest on, and nothing of the other configurations.
 *
 * @param configurations the task's indexes of them, ascending
 * @param cut their nets and the switches that leave them, as a task that starts in each
 * @param unit the whole task's longest unit of time
 */
record ClusterKey(List<Integer> configurations, Task cut, CanonicalTask canonical, long unit) {
    /** A task with more clusters keeps only so many, since each is a look-up of its own. */
    private static final int MOST_CLUSTERS = 128;

    static List<ClusterKey> of(Task task) {
        Model model = task.model();
        long unit = TimeScale.of(model).unit();
        List<List<Integer>> bySource = model.switchesBySource();
        return ModeClusters.of(model).stream()
                .sorted(Comparator.comparingInt(cluster -> -cluster.size()))
                .limit(MOST_CLUSTERS)
                .map(own -> of(model, own, bySource, unit))
                .toList();
    }

    byte[] bytes() {
        return bytesOf(canonical.bytes());
    }

    /** Returns the key of another cluster with the same unit of time. */
    byte[] bytesOf(byte[] canonicalBytes) {
        return Bytes.concat(Longs.toByteArray(unit), canonicalBytes);
    }

    /** Returns the task's indexes of the parts of the canonical form, but for the switches. */
    CanonicalNumbering numbering() {
        return inTask(canonical.numbering());
    }

    /** Turns indexes of the cut into those of the task. */
    CanonicalNumbering inTask(CanonicalNumbering own) {
        int[] inTask =
                Arrays.stream(own.configurations()).map(configurations::get).toArray();
        return new CanonicalNumbering(inTask, own.places(), own.transitions(), new int[0]);
    }

    /**
     * Returns the canonical bytes of a claim whose verdict the cluster's states decide alone. That is a {@code leads to} between
     * markings, without fairness, whose waits can begin only in the cluster and end with every switch that leaves it.
     */
    Optional<byte[]> bytesIfWithin(Model model, Claim claim) {
        if (!(claim instanceof Claim.LeadsTo wait
                && wait.trigger() instanceof StateFormula.Marking trigger
                && wait.response() instanceof StateFormula.Marking response
                && !wait.scope().isLocal()
                && !wait.scope().hasFairness())) {
            return Optional.empty();
        }
        Set<Integer> own = Set.copyOf(configurations);
        boolean beginsWithin = IntStream.range(0, model.configurations().size())
                .allMatch(index ->
                        own.contains(index) || isConstant(trigger.formulas().get(index), false));
        boolean endsWithin = model.switches().stream()
                .filter(change -> own.contains(change.source()) && !own.contains(change.target()))
                .allMatch(exit -> exit.target() != Switch.OUTSIDE
                        && isConstant(response.formulas().get(exit.target()), true));
        return beginsWithin && endsWithin
                ? Optional.of(canonical.bytesOf(claim.select(configurations)))
                : Optional.empty();
    }

    private static boolean isConstant(Formula formula, boolean value) {
        return formula.places().findAny().isEmpty() && formula.holds(new int[0]) == value;
    }

    private static ClusterKey of(Model model, List<Integer> own, List<List<Integer>> bySource, long unit) {
        Map<Integer, Integer> positions = new HashMap<>();
        own.forEach(index -> positions.put(index, positions.size()));
        List<Switch> switches = own.stream()
                .flatMap(source -> bySource.get(source).stream())
                .map(model.switches()::get)
                .filter(TaskDynamics::includes)
                .map(change -> within(positions, change))
                .toList();
        List<Configuration> nets = own.stream()
                .map(model.configurations()::get)
                .map(TaskDynamics::withoutInvariants)
                .toList();
        Task cut = new Task(
                new Model(nets, switches, model.rules(), 0),
                IntStream.range(0, own.size()).boxed().toList());
        return new ClusterKey(own, cut, CanonicalTask.of(cut), unit);
    }

    /**
     * The edges of a switch to another cluster depend on what it keeps, and not on its target. It is written as a loop to a dead end,
     * which no other switch is.
     */
    private static Switch within(Map<Integer, Integer> positions, Switch change) {
        int source = requireNonNull(positions.get(change.source()));
        if (change.target() == Switch.OUTSIDE) {
            return change.leadingOutside(source, false);
        }
        Integer target = positions.get(change.target());
        if (target != null) {
            return change.between(source, target);
        }
        List<Switch.KeptPlace> kept = change.kept().stream()
                .map(place -> new Switch.KeptPlace(place.source(), place.source(), place.keepsClock()))
                .toList();
        return new Switch(
                change.name(), source, source, change.guard(), kept, false, change.urgent(), true, change.location());
    }
}
