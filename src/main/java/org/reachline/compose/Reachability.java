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
    private final CountSaver saver;

    /** Moments that an earlier count has found, until their configuration's first turn takes them in. */
    private final List<Forest.Root> saved;

    Reachability(SymbolicTask task) {
        this(task, CountSaver.NONE);
    }

    Reachability(SymbolicTask task, CountSaver saver) {
        this(task, new CountHistory(task.forest, false), saver);
    }

    private Reachability(SymbolicTask task, CountHistory history, CountSaver saver) {
        this.saver = saver;
        this.task = task;
        forest = task.forest;
        this.history = history;
        paths = new RetracedPaths(task, history);
        entered = task.holdEach(task::start);
        moments = task.holdEach(_ -> Forest.EMPTY);
        states = task.holdEach(_ -> Forest.EMPTY);
        saved = task.holdEach(_ -> Forest.EMPTY);
        closures = task.modes.stream()
                .map(mode -> new TimeSaturation(forest, mode.saturation(), milestonesOf(mode)))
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
                .map(mode -> task.counter.size(soFar(mode)))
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

    /** Takes some reachable moments of a configuration, before {@link #run}. */
    void beginWith(SymbolicConfiguration mode, int someMoments) {
        saved.get(mode.index()).set(someMoments);
        paths.noteGap();
    }

    /** Saves all moments if that is due. It has run. */
    void saveIfDue() {
        if (saver.isDue()) {
            saver.save(task, this::moments, true);
        }
    }

    private TimeSaturation.Milestones milestonesOf(SymbolicConfiguration mode) {
        TimeSaturation.Milestones ofHistory = history.milestonesOf(mode);
        return new TimeSaturation.Milestones() {
            @Override
            public boolean isDue() {
                return saver.isDue() || ofHistory.isDue();
            }

            @Override
            public void add(int set) {
                if (saver.isDue()) {
                    saver.save(task, any -> any.index() == mode.index() ? set : soFar(any), false);
                }
                if (ofHistory.isDue()) {
                    ofHistory.add(set);
                }
            }
        };
    }

    private int soFar(SymbolicConfiguration mode) {
        return moments(mode) == Forest.EMPTY ? saved.get(mode.index()).get() : moments(mode);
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
        Reachability again = new Reachability(task, history, CountSaver.NONE);
        search.accept(again);
        Stream.of(again.entered, again.moments, again.states, again.saved)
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
                .reduce(forest.union(entered(mode), saved.get(mode.index()).get()), forest::union);
        saved.get(mode.index()).set(Forest.EMPTY);
        int known = moments(mode);
        if (forest.difference(arriving, known) == Forest.EMPTY) {
            return false;
        }
        TimeSaturation.Milestones milestones = milestonesOf(mode);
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
