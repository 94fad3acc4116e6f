package org.reachline.compose;

import java.math.BigInteger;
import java.util.List;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.TimeSaturation;

/** Finds all moments of a task, and the states by which each configuration is entered. */
final class Reachability {
    CountHistory history;

    private final SymbolicTask task;
    private final Forest forest;
    private final List<Forest.Root> entered;
    private final List<Forest.Root> moments;
    private final List<Forest.Root> states;
    private final List<TimeSaturation> closures;
    private boolean historyHasGaps;

    Reachability(SymbolicTask task) {
        this.task = task;
        forest = task.forest;
        history = new CountHistory(forest);
        entered = task.holdEach(task::start);
        moments = task.holdEach(_ -> Forest.EMPTY);
        states = task.holdEach(_ -> Forest.EMPTY);
        closures = task.modes.stream()
                .map(mode -> new TimeSaturation(forest, mode.saturation()))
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
        historyHasGaps = task.modes.size() > 1;
        passOn(mode);
    }

    void run() {
        task.turns.run((mode, news) -> extend(
                mode,
                news.stream()
                        .mapToInt(passage -> task.cross(passage, moments(task.modes.get(passage.source()))))
                        .reduce(entered(mode), forest::union)));
        task.modes.forEach(this::passOn);
    }

    /** Counts again for the sake of the history, if restored configurations lack theirs. Returns whether it did. */
    boolean completeHistory() {
        if (!historyHasGaps) {
            return false;
        }
        historyHasGaps = false;
        Reachability again = new Reachability(task);
        task.trace(again::run);
        again.entered.forEach(Forest.Root::close);
        again.moments.forEach(Forest.Root::close);
        history = again.history;
        return true;
    }

    private void passOn(SymbolicConfiguration mode) {
        for (SymbolicSwitch passage : task.leaving(mode)) {
            if (passage.carry().isPresent()) {
                entered.get(passage.target()).add(task.cross(passage, moments(mode)));
            }
        }
    }

    /** Returns whether its moments grew. */
    private boolean extend(SymbolicConfiguration mode, int arriving) {
        int known = moments(mode);
        if (forest.difference(arriving, known) == Forest.EMPTY) {
            return false;
        }
        int instant = forest.union(known, mode.saturation().close(arriving));
        moments.get(mode.index())
                .set(closures.get(mode.index())
                        .close(instant, known, mode.dynamics().tick()));
        history.add(mode, moments(mode));
        return true;
    }
}
