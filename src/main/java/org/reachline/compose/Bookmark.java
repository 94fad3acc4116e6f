package org.reachline.compose;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.Bookmarks.Held;
import org.reachline.compose.diagram.Meter;
import org.reachline.property.MoveFilter;

/**
 * One of the {@link Bookmarks}: the variables of a loop between two of its rounds, or else its result, and the loops that have run within it since.
 * Variables are given only to the loop itself, which decides when it has ended. So they are never taken for a result.
 */
final class Bookmark implements AutoCloseable {
    private final Bookmarks all;
    private final SymbolicTask task;
    private final @Nullable Bookmark outer;
    private final Supplier<String> name;
    private final List<Bookmark> inner = new ArrayList<>();
    private final Held inputs;
    private @Nullable Held variables;
    private List<BigInteger> numbers = List.of();
    private @Nullable Held result;

    /** Whether an earlier composition has begun it. */
    private boolean inherited;

    private boolean worthKeeping;
    private long openedWork;
    private long markedWork;

    /** The variables of a loop. The sets are valid until it is marked again, or the forest is tidied. */
    record Place(List<ToIntFunction<SymbolicConfiguration>> sets, List<BigInteger> numbers) {
        int in(int set, SymbolicConfiguration mode) {
            return sets.get(set).applyAsInt(mode);
        }

        int number(int index) {
            return numbers.get(index).intValueExact();
        }

        /** Gives a set the moments of one of these. */
        void copyTo(int set, TaskSet target, SymbolicTask task) {
            task.modes.forEach(mode -> target.root(mode).set(in(set, mode)));
        }
    }

    private Bookmark(Bookmarks all, @Nullable Bookmark outer, Supplier<String> name, Held inputs) {
        this.all = all;
        this.outer = outer;
        this.name = Suppliers.memoize(name::get);
        this.inputs = inputs;
        task = all.task;
    }

    static Bookmark root(Bookmarks all) {
        return new Bookmark(all, null, () -> "", new Held());
    }

    /** Returns a name that is the same in every process. */
    static Supplier<String> name(String kind, MoveFilter moves, Object... more) {
        return () -> List.of(
                        kind,
                        moves.fired(),
                        moves.avoided(),
                        moves.steps(),
                        new TreeSet<>(moves.barredSwitches()),
                        moves.delay(),
                        List.of(more))
                .toString();
    }

    /** Returns where an earlier composition has left this loop. */
    Optional<Place> earlier() {
        return inherited && variables != null && variables.isIntact()
                ? Optional.of(new Place(variables.parts(), numbers))
                : Optional.empty();
    }

    /** Whether enough has been done since the last {@link #mark} for another. */
    boolean isDue() {
        return task.forest.meter.work() - markedWork >= Math.min(all.leastWork, Meter.WORK_BETWEEN_POLLS)
                && all.haveRoom();
    }

    /** Notes the loop's variables, if that is due. */
    void markIfDue(List<TaskSet> sets, long... counters) {
        if (isDue()) {
            mark(
                    partsOf(sets),
                    Arrays.stream(counters).mapToObj(BigInteger::valueOf).toList());
        }
    }

    /** Notes them in any case. The functions must not tidy the forest. */
    void mark(List<ToIntFunction<SymbolicConfiguration>> sets, List<BigInteger> counters) {
        Held next = all.hold(sets);
        dropProgress();
        variables = next;
        numbers = counters;
        markedWork = task.forest.meter.work();
        all.noteChange();
    }

    /** Says that nothing of it will be needed again. */
    void discard() {
        dropProgress();
        worthKeeping = false;
        openedWork = task.forest.meter.work();
    }

    Optional<TaskSet> result() {
        return Optional.ofNullable(result)
                .filter(Held::isIntact)
                .map(held -> new TaskSet(task, held.parts().getFirst()));
    }

    /** Notes what the loop has found, and returns that. */
    TaskSet finish(TaskSet found) {
        dropProgress();
        if (isWorthKeeping()) {
            result = all.hold(partsOf(List.of(found)));
            all.noteChange();
        }
        return found;
    }

    /** Opens a loop within this one. */
    Bookmark enter(Supplier<String> loop, List<TaskSet> sets) {
        Bookmark entered = inner.stream()
                .filter(known -> known.isIntact()
                        && known.hasInputs(sets)
                        && known.name.get().equals(loop.get()))
                .findFirst()
                .orElse(null);
        if (entered == null) {
            entered = new Bookmark(all, this, loop, all.hold(partsOf(sets)));
            inner.add(entered);
        }
        entered.openedWork = task.forest.meter.work();
        entered.markedWork = entered.openedWork;
        return entered;
    }

    private boolean hasInputs(List<TaskSet> sets) {
        List<ToIntFunction<SymbolicConfiguration>> own = inputs.parts();
        return own.size() == sets.size()
                && IntStream.range(0, own.size())
                        .allMatch(index -> task.modes.stream()
                                .allMatch(mode -> own.get(index).applyAsInt(mode)
                                        == sets.get(index).in(mode)));
    }

    private boolean isIntact() {
        return inputs.isIntact()
                && (variables == null || variables.isIntact())
                && (result == null || result.isIntact());
    }

    private boolean isWorthKeeping() {
        return worthKeeping || task.forest.meter.work() - openedWork >= all.leastWork;
    }

    /** It may come with any failure, so it does no work on the diagrams. */
    @Override
    public void close() {
        if (outer == null) {
            return;
        }
        all.returnTo(outer);
        worthKeeping = isWorthKeeping();
        if (!worthKeeping || !hasProgress() || !isIntact()) {
            release();
            outer.inner.remove(this);
        }
    }

    private boolean hasProgress() {
        return variables != null || result != null || !inner.isEmpty();
    }

    private void dropProgress() {
        inner.forEach(Bookmark::release);
        inner.clear();
        if (variables != null) {
            variables.close();
            variables = null;
        }
    }

    private void release() {
        dropProgress();
        inputs.close();
        if (result != null) {
            result.close();
        }
    }

    List<SavedCount.Loop> describeInner(List<ToIntFunction<SymbolicConfiguration>> sets) {
        List<SavedCount.Loop> loops = new ArrayList<>();
        for (Bookmark loop : inner) {
            if (loop.isIntact() && loop.hasProgress()) {
                loops.add(new SavedCount.Loop(
                        loop.name.get(),
                        positionsOf(loop.inputs, sets),
                        positionsOf(loop.variables, sets),
                        loop.numbers,
                        positionsOf(loop.result, sets),
                        loop.describeInner(sets)));
            }
        }
        return loops;
    }

    private static List<Integer> positionsOf(@Nullable Held held, List<ToIntFunction<SymbolicConfiguration>> sets) {
        int first = sets.size();
        if (held != null) {
            sets.addAll(held.parts());
        }
        return IntStream.range(first, sets.size()).boxed().toList();
    }

    void restoreInner(List<SavedCount.Loop> loops, IntFunction<ToIntFunction<SymbolicConfiguration>> sets) {
        for (SavedCount.Loop saved : loops) {
            Bookmark loop = new Bookmark(all, this, saved::name, spare(saved.inputs(), sets));
            loop.variables = saved.variables().isEmpty() ? null : spare(saved.variables(), sets);
            loop.numbers = saved.numbers();
            loop.result = saved.result().isEmpty() ? null : spare(saved.result(), sets);
            loop.inherited = true;
            loop.worthKeeping = true;
            loop.restoreInner(saved.inner(), sets);
            inner.add(loop);
        }
    }

    private Held spare(List<Integer> positions, IntFunction<ToIntFunction<SymbolicConfiguration>> sets) {
        return all.hold(Lists.transform(positions, sets::apply));
    }

    private static List<ToIntFunction<SymbolicConfiguration>> partsOf(List<TaskSet> sets) {
        return sets.stream()
                .<ToIntFunction<SymbolicConfiguration>>map(set -> set::in)
                .toList();
    }
}
