package org.reachline.compose;

import com.google.common.collect.Streams;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.TimeSaturation;

/** Finds all moments of a task, and the states by which each configuration is entered. */
final class Reachability {
    private final SymbolicTask task;
    private final Forest forest;
    private final List<Forest.Root> entered;
    private final List<Forest.Root> moments;
    private final List<Forest.Root> states;
    private final List<TimeSaturation> closures;

    Reachability(SymbolicTask task) {
        this.task = task;
        forest = task.forest;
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
        passOn(mode);
    }

    /**
     * Always goes on with the configuration that is nearest to an entry. So a cycle of near ones is complete before any beyond it
     * gets a turn. Complete sets have far smaller diagrams than those on the way, and the others begin from these.
     */
    void run() {
        List<SymbolicConfiguration> order = nearestFirst();
        int[] ranks = new int[task.modes.size()];
        IntStream.range(0, order.size()).forEach(rank -> ranks[order.get(rank).index()] = rank);
        List<Set<Integer>> uncrossed =
                order.stream().<Set<Integer>>map(_ -> new TreeSet<>()).toList();
        BitSet due = new BitSet();
        due.set(0, order.size());
        for (int rank = 0; rank >= 0; rank = due.nextSetBit(0)) {
            due.clear(rank);
            SymbolicConfiguration mode = order.get(rank);
            int arriving = entered(mode);
            for (int index : uncrossed.get(rank)) {
                SymbolicSwitch passage = task.passages.get(index);
                arriving = forest.union(arriving, task.cross(passage, moments(task.modes.get(passage.source()))));
            }
            uncrossed.get(rank).clear();
            if (extend(mode, arriving)) {
                for (SymbolicSwitch passage : task.leaving(mode)) {
                    if (passage.carry().isPresent()) {
                        uncrossed.get(ranks[passage.target()]).add(passage.index());
                        due.set(ranks[passage.target()]);
                    }
                }
            }
        }
        task.modes.forEach(this::passOn);
    }

    /**
     * Returns the configurations by the fewest switches from an entry. Of one's targets, those that switch straight back come
     * first, and then those that it must switch to: they belong to its normal running.
     */
    private List<SymbolicConfiguration> nearestFirst() {
        Set<List<Integer>> joined = task.passages.stream()
                .map(passage -> List.of(passage.source(), passage.target()))
                .collect(Collectors.toSet());
        Comparator<SymbolicSwitch> closestFirst = Comparator.<SymbolicSwitch, Boolean>comparing(
                        passage -> !joined.contains(List.of(passage.target(), passage.source())))
                .thenComparing(
                        passage -> !task.model.switches().get(passage.index()).urgent());
        SuccessorsFunction<Integer> targets = index -> task.leaving(task.modes.get(index)).stream()
                .filter(passage -> passage.carry().isPresent())
                .sorted(closestFirst)
                .map(SymbolicSwitch::target)
                .toList();
        return Stream.concat(
                        Streams.stream(Traverser.forGraph(targets).breadthFirst(task.entries)),
                        IntStream.range(0, task.modes.size()).boxed())
                .distinct()
                .map(task.modes::get)
                .toList();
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
        return true;
    }
}
