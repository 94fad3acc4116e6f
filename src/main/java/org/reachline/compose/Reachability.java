package org.reachline.compose;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.TimeSaturation;

/** Finds all moments of a task, and the states by which each configuration is entered. */
final class Reachability {
    final RetracedPaths paths;

    private final SymbolicTask task;
    private final Forest forest;
    private final List<Forest.Root> entered;
    private final List<Forest.Root> moments;
    private final List<Forest.Root> states;
    private final List<TimeSaturation> closures;
    private final CountHistory history;

    Reachability(SymbolicTask task) {
        this(task, new CountHistory(task.forest, false));
    }

    private Reachability(SymbolicTask task, CountHistory history) {
        this.task = task;
        forest = task.forest;
        this.history = history;
        paths = new RetracedPaths(task, history);
        entered = task.holdEach(task::start);
        moments = task.holdEach(_ -> Forest.EMPTY);
        states = task.holdEach(_ -> Forest.EMPTY);
        closures = task.modes.stream()
                .map(mode -> new TimeSaturation(forest, mode.saturation(), history.milestonesOf(mode)))
                .toList();
    }

    int entered(SymbolicConfiguration mode) {
        return entered.get(mode.index()).get();
    }

    int moments(SymbolicConfiguration mode) {
        return moments.get(mode.index()).get();
    }

    /** Returns the moments that are states of the graph, and not only passed while waiting. Call it after {@link #run}. */
    int states(SymbolicConfiguration mode) {
        if (!mode.dynamics().timed()) {
            return moments(mode);
        }
        Forest.Root known = states.get(mode.index());
        if (known.get() == Forest.EMPTY) {
            known.set(forest.union(
                    entered(mode),
                    task.images.image(moments(mode), mode.dynamics().step())));
        }
        return known.get();
    }

    /** Returns a number of moments that the task has at least. It may be called from within {@link #run}. */
    BigInteger known() {
        return task.modes.stream()
                .map(mode -> task.counter.size(moments(mode)))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .max(task.counter.largestUnfinished());
    }

    /** Takes all that a configuration has, before {@link #run}. */
    void restore(SymbolicConfiguration mode, int allEntered, int allMoments) {
        entered.get(mode.index()).add(allEntered);
        moments.get(mode.index()).set(allMoments);
        history.add(mode, allMoments);
        paths.noteGap();
        passOn(mode);
    }

    void run() {
        task.turns.run(this::extend);
        task.modes.forEach(this::passOn);
    }

    /** Searches from the start for the sake of a history, and stops after about this much work. */
    static void recount(SymbolicTask task, CountHistory history, long work) {
        recount(task, history, again -> task.forest.tryWithin(work, again::run));
    }

    /** Does the same, but makes for the configurations of some moments, and stops after the turn that finds one. */
    static void recountTowards(SymbolicTask task, CountHistory history, ToIntFunction<SymbolicConfiguration> goal) {
        recount(task, history, again -> again.runTowards(goal));
    }

    private void runTowards(ToIntFunction<SymbolicConfiguration> goal) {
        AtomicBoolean met = new AtomicBoolean();
        task.turns.runTowards(index -> goal.applyAsInt(task.modes.get(index)) != Forest.EMPTY, (mode, news) -> {
            if (met.get() || !extend(mode, news)) {
                return false;
            }
            met.set(forest.intersection(goal.applyAsInt(mode), moments(mode)) != Forest.EMPTY);
            return true;
        });
    }

    private static void recount(SymbolicTask task, CountHistory history, Consumer<Reachability> search) {
        // A result that is remembered would skip the milestones on the way to it.
        task.forest.forgetResults();
        Reachability again = new Reachability(task, history);
        search.accept(again);
        Stream.of(again.entered, again.moments, again.states)
                .flatMap(List::stream)
                .forEach(Forest.Root::close);
    }

    private void passOn(SymbolicConfiguration mode) {
        for (SymbolicSwitch passage : task.leaving(mode)) {
            if (passage.carry().isPresent()) {
                entered.get(passage.target()).add(task.cross(passage, moments(mode)));
            }
        }
    }

    /** Returns whether its moments grew. */
    private boolean extend(SymbolicConfiguration mode, Set<SymbolicSwitch> news) {
        int arriving = news.stream()
                .mapToInt(passage -> task.cross(passage, moments(task.modes.get(passage.source()))))
                .reduce(entered(mode), forest::union);
        int known = moments(mode);
        if (forest.difference(arriving, known) == Forest.EMPTY) {
            return false;
        }
        TimeSaturation.Milestones milestones = history.milestonesOf(mode);
        if (milestones.isDue()) {
            milestones.add(forest.union(known, arriving));
        }
        int instant = forest.union(known, mode.saturation().close(arriving));
        moments.get(mode.index())
                .set(closures.get(mode.index())
                        .close(instant, known, mode.dynamics().tick()));
        history.add(mode, moments(mode));
        return true;
    }
}
