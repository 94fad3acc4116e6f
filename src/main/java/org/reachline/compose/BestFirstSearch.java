package org.reachline.compose;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.diagram.VectorSuccessors;

/**
 * A best-first search of a task's graph, state by state. It has one queue for each way to rank states, and takes from
 * them in turn, so that a ranking that leads astray costs only its share. An expansion is put aside as soon as it gives the best state so far by the first ranking, which spares wide graphs most
 * of their successors. It holds memory until it is closed.
 */
final class BestFirstSearch implements AutoCloseable {
    private static final int BYTES_PER_VISIT = 200;
    private static final int WORK_PER_VISIT = 16;

    private final SymbolicTask task;
    private final Meter meter;
    private final VectorSuccessors successors;
    private final Function<Visit, long[]> ranking;
    private final BiConsumer<Visit, int[]> observer;
    private final Set<Visit> visited = new HashSet<>();
    private final Set<Visit> expanded = new HashSet<>();
    private final List<Queue<Ranked>> queues = new ArrayList<>();
    private final long maxBytes;
    private long bytes;
    private long bestRank = Long.MAX_VALUE;
    private boolean improved;

    private record Ranked(long rank, Visit visit) implements Comparable<Ranked> {
        @Override
        public int compareTo(Ranked other) {
            return Long.compare(rank, other.rank);
        }
    }

    /**
     * Makes a search that has reached the starts of the task.
     *
     * @param ranking gives a new state its rank in each queue, where the lowest goes first, or none to leave it
     * @param observer sees each new state, and again with the last moment of its wait if that never ends
     */
    BestFirstSearch(SymbolicTask task, Function<Visit, long[]> ranking, BiConsumer<Visit, int[]> observer) {
        this(
                task,
                task.entries.stream()
                        .map(task.modes::get)
                        .map(mode -> new Visit(mode, mode.declared(), null, 0, Visit.NO_SWITCH))
                        .toList(),
                ranking,
                observer);
    }

    /** Makes one that has reached these states instead. */
    BestFirstSearch(
            SymbolicTask task, List<Visit> starts, Function<Visit, long[]> ranking, BiConsumer<Visit, int[]> observer) {
        this.task = task;
        this.ranking = ranking;
        this.observer = observer;
        meter = task.forest.meter;
        successors = new VectorSuccessors(meter);
        maxBytes = meter.headroom() / 2;
        starts.forEach(this::reach);
    }

    /** Searches until it is done, has done this much work, or has no states or no memory left. */
    void run(long work, BooleanSupplier done) {
        long begun = meter.work();
        for (int turn = 0; !queues.isEmpty() && !done.getAsBoolean(); turn = (turn + 1) % queues.size()) {
            Queue<Ranked> queue = queues.get(turn);
            if (queue.isEmpty() || meter.work() - begun >= work || bytes >= maxBytes) {
                return;
            }
            Ranked next = queue.remove();
            if (expanded.add(next.visit())) {
                improved = false;
                expand(next.visit());
                if (improved) {
                    expanded.remove(next.visit());
                    queue.add(next);
                }
            }
        }
    }

    /** Takes in a state, unless it is known. */
    void reach(Visit visit) {
        meter.spend(1 + visit.state.length / 4);
        if (bytes >= maxBytes || !visited.add(visit)) {
            return;
        }
        long size = BYTES_PER_VISIT + (long) Integer.BYTES * visit.state.length;
        meter.allocate(size);
        bytes += size;
        meter.spend(WORK_PER_VISIT + visit.state.length);
        observer.accept(visit, visit.state);
        long[] ranks = ranking.apply(visit);
        for (int queue = 0; queue < ranks.length; queue++) {
            if (queue == queues.size()) {
                queues.add(new PriorityQueue<>());
            }
            queues.get(queue).add(new Ranked(ranks[queue], visit));
        }
        if (ranks.length > 0 && ranks[0] < bestRank) {
            bestRank = ranks[0];
            improved = true;
        }
    }

    @Override
    public void close() {
        meter.free(bytes);
    }

    /** Shorter waits come first, so a switch gets the least wait that leads to its target, as an edge must. */
    private void expand(Visit source) {
        SymbolicConfiguration mode = source.mode;
        List<SymbolicSwitch> open = task.leaving(mode).stream()
                .filter(passage -> passage.carry().isPresent()
                        && successors.any(source.state, passage.guard()).isPresent())
                .toList();
        int[] moment = source.state;
        for (long delay = 0; !improved; delay++) {
            addEdges(source, moment, delay, open);
            int[] later = successors.any(moment, mode.dynamics().tick()).orElse(null);
            if (later == null) {
                return;
            }
            if (Arrays.equals(later, moment)) {
                observer.accept(source, moment);
                return;
            }
            moment = later;
        }
    }

    private void addEdges(Visit source, int[] moment, long delay, List<SymbolicSwitch> open) {
        successors.forEach(moment, source.mode.dynamics().step(), next -> {
            reach(new Visit(source.mode, next, source, delay, Visit.NO_SWITCH));
            return !improved;
        });
        for (SymbolicSwitch passage : open) {
            int[] next = passage.carry().orElseThrow().image(moment);
            reach(new Visit(task.modes.get(passage.target()), next, source, delay, passage.index()));
        }
    }
}
