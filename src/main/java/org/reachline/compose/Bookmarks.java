package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;

/**
 * How far the long loops that follow a count have come, so that a {@link SavedCount} can hold it. The loops lie within each other, and so do
 * their {@link Bookmark}s. A composition that goes on from a save makes all the same calls, and each loop whose name and sets are just those of a bookmark
 * goes on from that. So a bookmark that no longer fits is only useless.
 */
final class Bookmarks {
    final SymbolicTask task;

    /** A loop that has taken less work is forgotten when it ends. */
    long leastWork = Long.MAX_VALUE;

    private final Bookmark root;
    private Bookmark innermost;
    private boolean changed;
    private Forest.@Nullable Root firstHeld;
    private BooleanSupplier wanted = () -> false;
    private Runnable saveIfDue = () -> {};

    Bookmarks(SymbolicTask task) {
        this.task = task;
        root = Bookmark.root(this);
        innermost = root;
    }

    /**
     * Begins a loop, which must be closed before the one that it lies in goes on.
     *
     * @param name tells it from all loops that could find anything else, given the same sets
     */
    Bookmark open(Supplier<String> name, TaskSet... inputs) {
        innermost = innermost.enter(name, List.of(inputs));
        return innermost;
    }

    /** Returns a new set: what a search has found before from the same sets, or else finds now. */
    TaskSet find(Supplier<String> name, List<TaskSet> inputs, Function<Bookmark, TaskSet> search) {
        try (Bookmark bookmark = open(name, inputs.toArray(TaskSet[]::new))) {
            return bookmark.result().orElseGet(() -> bookmark.finish(search.apply(bookmark)));
        }
    }

    void returnTo(Bookmark outer) {
        innermost = outer;
    }

    /** Forgets all, since what they led to is now known. No loop is open. */
    void clear() {
        root.discard();
        changed = false;
    }

    /** A search for a path has a limit of time, and is not worth a save. */
    void noteChange() {
        if (!task.isTracing()) {
            changed = true;
            saveIfDue.run();
        }
    }

    /** Has the loops of at least some work kept from now on. {@code due} tells whether it is time for a save, and {@code save} then makes one. */
    void keep(long work, BooleanSupplier due, Runnable save) {
        leastWork = work;
        wanted = due;
        saveIfDue = save;
    }

    /** Whether a mark would soon be saved. */
    boolean areWanted() {
        return !task.isTracing() && wanted.getAsBoolean();
    }

    /** Whether a save would hold more than the last. */
    boolean haveChanged() {
        return changed;
    }

    /** Returns them for a save, and adds the sets that they name by their positions to an empty list. It makes no nodes. */
    List<SavedCount.Loop> describe(List<ToIntFunction<SymbolicConfiguration>> sets) {
        changed = false;
        return root.describeInner(sets);
    }

    /** Takes those of a save, before any loop has begun. The forest must not have been tidied since their sets were loaded. */
    void restore(List<SavedCount.Loop> loops, IntFunction<ToIntFunction<SymbolicConfiguration>> sets) {
        root.restoreInner(loops, sets);
    }

    /** Whether sets are worth holding. Once the forest has had to drop some, they are so only for a save that is due, since each drop costs a collection. */
    boolean haveRoom() {
        return leastWork < Long.MAX_VALUE && (firstHeld == null || firstHeld.get() == Forest.UNIT || areWanted());
    }

    Held hold(List<ToIntFunction<SymbolicConfiguration>> parts) {
        if (!haveRoom()) {
            return new Held();
        }
        if (firstHeld == null) {
            firstHeld = task.forest.holdIfRoom(Forest.UNIT);
        }
        return new Held(task, parts);
    }

    /** Some sets that are held while there is room, so that no bookmark costs an answer. */
    static final class Held implements AutoCloseable {
        private final List<List<Forest.Root>> sets = new ArrayList<>();

        /** It is emptied together with the others. */
        private final Forest.@Nullable Root proof;

        Held() {
            proof = null;
        }

        private Held(SymbolicTask task, List<ToIntFunction<SymbolicConfiguration>> parts) {
            proof = task.forest.holdIfRoom(Forest.UNIT);
            parts.forEach(part -> sets.add(task.modes.stream()
                    .map(mode -> task.forest.holdIfRoom(part.applyAsInt(mode)))
                    .toList()));
        }

        boolean isIntact() {
            return proof != null && proof.get() == Forest.UNIT;
        }

        List<ToIntFunction<SymbolicConfiguration>> parts() {
            return sets.stream()
                    .<ToIntFunction<SymbolicConfiguration>>map(
                            roots -> mode -> roots.get(mode.index()).get())
                    .toList();
        }

        @Override
        public void close() {
            if (proof != null) {
                proof.close();
            }
            sets.forEach(roots -> roots.forEach(Forest.Root::close));
        }
    }
}
