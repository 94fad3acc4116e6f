package org.reachline.compose;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.State;
import org.reachline.platform.concurrent.Interruption;

/** A set of moments in every configuration of a task. It stays valid until it is closed, however the forest is tidied. */
final class TaskSet implements AutoCloseable {
    /** A model can have thousands of configurations, and a path a set for each of its moves. */
    private static final long BYTES_PER_ROOT = 80;

    private final SymbolicTask task;
    private final List<Forest.Root> roots;
    private long bytes;

    /** {@code part} must not tidy the forest. */
    TaskSet(SymbolicTask task, ToIntFunction<SymbolicConfiguration> part) {
        this.task = task;
        Interruption.poll();
        // No root is held if the function throws.
        roots = Arrays.stream(task.modes.stream().mapToInt(part).toArray())
                .mapToObj(task.forest::hold)
                .toList();
        bytes = BYTES_PER_ROOT * roots.size();
        task.forest.meter.allocate(bytes);
    }

    static TaskSet of(SymbolicTask task, Visit moment) {
        return new TaskSet(
                task, mode -> mode.index() == moment.mode.index() ? task.forest.singleton(moment.state) : Forest.EMPTY);
    }

    /** Returns one that is empty in all other configurations. */
    static TaskSet within(SymbolicTask task, SymbolicConfiguration mode, int set) {
        return new TaskSet(task, each -> each.index() == mode.index() ? set : Forest.EMPTY);
    }

    int in(SymbolicConfiguration mode) {
        return root(mode).get();
    }

    int in(int configuration) {
        return roots.get(configuration).get();
    }

    Forest.Root root(SymbolicConfiguration mode) {
        return roots.get(mode.index());
    }

    /** Returns whether it grew. */
    boolean add(SymbolicConfiguration mode, int moments) {
        int before = in(mode);
        root(mode).add(moments);
        return in(mode) != before;
    }

    void addAll(TaskSet other) {
        task.modes.forEach(mode -> add(mode, other.in(mode)));
    }

    void remove(SymbolicConfiguration mode, int moments) {
        root(mode).set(task.forest.difference(in(mode), moments));
    }

    /** Returns a new set. */
    TaskSet within(TaskSet other) {
        return new TaskSet(task, mode -> task.forest.intersection(in(mode), other.in(mode)));
    }

    /** Returns a new set. */
    TaskSet without(TaskSet other) {
        return new TaskSet(task, mode -> task.forest.difference(in(mode), other.in(mode)));
    }

    /** Returns whether it shrank. */
    boolean retainAll(TaskSet other) {
        boolean shrank = false;
        for (SymbolicConfiguration mode : task.modes) {
            int kept = task.forest.intersection(in(mode), other.in(mode));
            shrank |= kept != in(mode);
            root(mode).set(kept);
        }
        return shrank;
    }

    void removeAll(TaskSet other) {
        task.modes.forEach(mode -> remove(mode, other.in(mode)));
    }

    /** Returns a moment of the configuration that has the most. The set must not be empty. */
    Visit first() {
        SymbolicConfiguration largest =
                Collections.max(task.modes, Comparator.comparing(mode -> task.counter.size(in(mode))));
        return Visit.at(largest, task.forest.first(in(largest)));
    }

    boolean containsAll(TaskSet other) {
        return task.modes.stream().allMatch(mode -> task.forest.difference(other.in(mode), in(mode)) == Forest.EMPTY);
    }

    boolean isEmpty() {
        return roots.stream().allMatch(root -> root.get() == Forest.EMPTY);
    }

    BigInteger size() {
        return roots.stream().map(root -> task.counter.size(root.get())).reduce(BigInteger.ZERO, BigInteger::add);
    }

    /** See {@link Forest#cells}. */
    long cells() {
        return roots.stream().mapToLong(root -> task.forest.cells(root.get())).sum();
    }

    boolean meets(TaskSet other) {
        return task.modes.stream().anyMatch(mode -> task.forest.intersection(in(mode), other.in(mode)) != Forest.EMPTY);
    }

    boolean contains(Visit moment) {
        return task.forest.contains(in(moment.mode), moment.state);
    }

    boolean contains(State state) {
        SymbolicConfiguration mode = task.modes.get(state.configuration());
        return task.forest.contains(in(mode), mode.vectorOf(state));
    }

    @Override
    public void close() {
        roots.forEach(Forest.Root::close);
        task.forest.meter.free(bytes);
        bytes = 0;
    }
}
