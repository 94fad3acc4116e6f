package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.diagram.ValueMap;
import org.reachline.model.task.Share;

/**
 * Counts one configuration's states and edges. Waiting merges states, so edges are counted for each delay in turn, on
 * the states that can wait so long, each seen as it will be by then.
 */
final class ConfigurationCounter {
    private final SymbolicTask task;
    private final Forest forest;
    private final SymbolicConfiguration mode;
    private final BitSet fired = new BitSet();
    /** For each switch within the task, the ticks that change nothing that it keeps. */
    private final Map<SymbolicSwitch, Relation> keptStill = new LinkedHashMap<>();

    private BigInteger edges = BigInteger.ZERO;

    private ConfigurationCounter(SymbolicTask task, SymbolicConfiguration mode) {
        this.task = task;
        this.forest = task.forest;
        this.mode = mode;
        for (SymbolicSwitch passage : task.leaving(mode)) {
            passage.carry()
                    .ifPresent(carry -> keptStill.put(
                            passage, task.relations.filtered(mode.dynamics().tick(), carry::carriesSameClocks)));
        }
    }

    static Share of(SymbolicTask task, SymbolicConfiguration mode, Reachability reachability) {
        task.forest.tidy();
        long begun = task.forest.meter.work();
        Share share = new ConfigurationCounter(task, mode).take(reachability.stuck(mode), reachability.states(mode));
        reachability.clusterOf(mode.index()).chargeEdges(task.forest.meter.work() - begun);
        return share;
    }

    /** Returns a share as it would be with the edges of the switches that leave the task counted so many times more. */
    static Share addingExits(
            int times, Share share, SymbolicTask task, SymbolicConfiguration mode, Reachability reachability) {
        ConfigurationCounter census = new ConfigurationCounter(task, mode);
        task.leaving(mode).stream()
                .filter(passage -> passage.carry().isEmpty())
                .forEach(exit -> census.add(reachability.states(mode), exit.guard()));
        return new Share(
                share.states(),
                requireNonNull(share.edges()).add(census.edges.multiply(BigInteger.valueOf(times))),
                share.neverFired(),
                census.switchOnly(reachability.stuck(mode)));
    }

    private boolean switchOnly(int stuck) {
        return task.leaving(mode).stream().anyMatch(passage -> task.images.pairsAny(stuck, passage.guard()));
    }

    private Share take(int stuck, int states) {
        boolean switchOnly = switchOnly(stuck);
        BigInteger count = task.counter.size(states);
        countEdges(states);
        List<Integer> neverFired = IntStream.range(
                        0, mode.configuration().transitions().size())
                .filter(transition -> !fired.get(transition))
                .boxed()
                .toList();
        return new Share(count, edges, neverFired, switchOnly);
    }

    private void countEdges(int states) {
        try (Forest.Root waiting = forest.hold(mode.dynamics().timed() ? states : Forest.EMPTY);
                Bookmark bookmark = task.bookmarks.open(() -> "edges of " + mode.index())) {
            long first =
                    bookmark.earlier().map(place -> goOnFrom(place, waiting)).orElse(1L);
            if (first == 1) {
                add(states, mode.dynamics().step());
                task.leaving(mode).forEach(passage -> add(states, passage.guard()));
            }
            IntBinaryOperator before = first == 1 ? (_, value) -> value : after(first - 1);
            for (long delay = first; waiting.get() != Forest.EMPTY; delay++) {
                IntBinaryOperator now = after(delay);
                try (Relations scratch = new Relations(forest)) {
                    int able = task.images.image(
                            waiting.get(), scratch.test(mode.dynamics().tick(), before));
                    waiting.set(forest.difference(able, task.images.image(able, scratch.test(mode.still(), before))));
                    add(waiting.get(), scratch.test(mode.dynamics().delayedStep(), now));
                    addSwitches(waiting.get(), before, scratch);
                }
                before = now;
                forest.tidy();
                if (bookmark.isDue()) {
                    mark(bookmark, waiting, delay + 1);
                }
            }
            bookmark.discard();
        }
    }

    private void mark(Bookmark bookmark, Forest.Root waiting, long nextDelay) {
        List<BigInteger> numbers = new ArrayList<>(List.of(BigInteger.valueOf(nextDelay), edges));
        Arrays.stream(fired.toLongArray()).mapToObj(BigInteger::valueOf).forEach(numbers::add);
        bookmark.mark(List.of(any -> any.index() == mode.index() ? waiting.get() : Forest.EMPTY), numbers);
    }

    /** Returns the first delay whose edges are not counted. */
    private long goOnFrom(Bookmark.Place place, Forest.Root waiting) {
        waiting.set(place.in(0, mode));
        edges = place.numbers().get(1);
        fired.or(BitSet.valueOf(place.numbers().stream()
                .skip(2)
                .mapToLong(BigInteger::longValueExact)
                .toArray()));
        return place.numbers().getFirst().longValueExact();
    }

    /** A switch has one more target for each state in which the last unit of waiting changed what it keeps. */
    private void addSwitches(int waiting, IntBinaryOperator before, Relations scratch) {
        keptStill.forEach((passage, still) -> {
            int open = task.images.image(waiting, passage.guard());
            edges = edges.add(task.counter.size(open))
                    .subtract(task.counter.pairs(open, scratch.test(still, before), fired));
        });
    }

    private void add(int states, Relation relation) {
        edges = edges.add(task.counter.pairs(states, relation, fired));
    }

    private IntBinaryOperator after(long delay) {
        ValueMap[] byLevel = mode.layout().levels().stream()
                .map(level -> new ValueMap(value -> level.later(value, delay)))
                .toArray(ValueMap[]::new);
        return (level, value) -> byLevel[level].applyAsInt(value);
    }
}
