package org.reachline.proof.cover;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Finds zones that hold every moment of every run of a cover, for each marking and each tag of an observer. It runs once, on one thread,
 * and takes the oldest marking first. It throws {@link NoVerdictException} once its budget or the memory is spent.
 */
public final class CoverSearch {
    private static final int MOST_ROWS = 128;
    /** A comparison of two zones costs about this part of a move. */
    private static final int COMPARISONS_PER_MOVE = 4;

    /** A move from a zone with many clocks counts as several. */
    private static final int BOUNDS_PER_MOVE = 128;

    private static final int LOOKS_PER_MOVE = 64;
    private static final int EXPANSIONS_PER_POLL = 256;

    private final CoverNet net;
    private final MemoryAccount memory;
    private final long mostWork;

    /** By tag, the zones of each marking. */
    private final List<ZoneLists> zones = new ArrayList<>();
    /** A tag and a marking for each list that has fresh zones. */
    private final IntArrayFIFOQueue pending = new IntArrayFIFOQueue();

    /** A new marking's steps cost a look at each place and each transition. */
    private final int workPerMarking;

    private @Nullable CoverGraph graph;
    private long work;

    /** @param mostWork counts the moves from zones, each of which takes some tenths of a microsecond */
    public CoverSearch(CoverNet net, MemoryAccount memory, long mostWork) {
        this.net = net;
        this.memory = memory;
        this.mostWork = mostWork;
        workPerMarking =
                (net.placeCount() + net.modes().getFirst().transitions().size()) / LOOKS_PER_MOVE;
    }

    static NoVerdictException tooLarge() {
        return new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "the cover is too large");
    }

    public long work() {
        long comparisons = 0;
        for (ZoneLists lists : zones) {
            comparisons += lists.comparisons;
        }
        return work + comparisons / COMPARISONS_PER_MOVE + (long) markings() * workPerMarking;
    }

    public int markings() {
        return graph == null ? 0 : graph.size();
    }

    void spend(long more) {
        work += more;
        Interruption.poll();
        if (work() > mostWork) {
            throw tooLarge();
        }
    }

    MemoryAccount memory() {
        return memory;
    }

    /** @param horizon the observer's clock is exact up to this time at least, and up to twice the sum of the net's timers */
    CoverGraph newGraph(long horizon) {
        graph = new CoverGraph(net, new ClockPlaces(net, horizon), memory);
        return graph;
    }

    ZoneLists zonesOf(int tag) {
        while (zones.size() <= tag) {
            zones.add(new ZoneLists(memory));
        }
        return zones.get(tag);
    }

    /** Searches until nothing is new, or the observer has seen enough. */
    void run(CoverGraph graph, RunObserver observer) {
        Expansion expansion = new Expansion(graph, observer);
        net.entries().stream().forEach(mode -> expansion.enter(graph.declared(mode)));
        for (long turn = 1; !pending.isEmpty() && !observer.hasSeenEnough(); turn++) {
            expansion.expand(pending.dequeueInt(), pending.dequeueInt());
            if (turn % EXPANSIONS_PER_POLL == 0) {
                spend(0);
            }
        }
    }

    /** Takes zones along edges. As a consumer, it takes the moments of the present target. */
    private final class Expansion implements Consumer<int[]> {
        private final CoverGraph graph;
        private final RunObserver observer;

        /** By place, its row in the source's zones, or 0. */
        private final int[] rowOf = new int[net.placeCount()];

        private final int[] sourceRows = new int[MOST_ROWS];
        private int[] fresh = {};
        private int[] moments = {};
        private int[] image = {};

        private int target;
        private int targetTag;
        private int targetRows;

        Expansion(CoverGraph graph, RunObserver observer) {
            this.graph = graph;
            this.observer = observer;
        }

        void enter(int marking) {
            if (!graph.isImpossible(marking)) {
                aimAt(marking, observer.tagAt(marking));
                Arrays.fill(image, 0);
                graph.deadlines(target).wait(image, targetRows, this);
            }
        }

        private int rowsOf(int marking, int tag) {
            return graph.deadlines(marking).places.length + (observer.hasClock(tag) ? 2 : 1);
        }

        private void aimAt(int marking, int tag) {
            target = marking;
            targetTag = tag;
            targetRows = rowsOf(marking, tag);
            if (targetRows > MOST_ROWS) {
                throw tooLarge();
            }
            if (image.length < targetRows * targetRows) {
                image = new int[targetRows * targetRows];
            }
        }

        void expand(int tag, int source) {
            int rows = rowsOf(source, tag);
            int size = rows * rows;
            ZoneLists lists = zonesOf(tag);
            int first = lists.takeFresh(source);
            int length = (lists.count(source) - first) * size;
            fresh = fresh.length < length ? new int[2 * length] : fresh;
            moments = moments.length < size ? new int[size] : moments;
            System.arraycopy(lists.zones(source), ZoneLists.FIRST_ZONE + first * size, fresh, 0, length);
            int[] places = graph.deadlines(source).places;
            for (int index = 0; index < places.length; index++) {
                rowOf[places[index]] = index + 1;
            }
            for (int edge = graph.firstEdge(source); edge < graph.firstEdge(source + 1); edge++) {
                CoverMove move = graph.move(edge);
                for (int at = 0; at < length && !move.isExit(); at += size) {
                    work += 1 + size / BOUNDS_PER_MOVE;
                    if (restrict(at, rows, move.windows())) {
                        take(tag, source, edge, move, rows);
                    }
                }
            }
            for (int place : places) {
                rowOf[place] = 0;
            }
        }

        /** Sets the moments to the part of a fresh zone that lies in some windows, and returns whether there is any. */
        private boolean restrict(int at, int rows, int[] windows) {
            for (int index = 0; index < windows.length; index += 3) {
                if (fresh[at + rowOf[windows[index]] * rows] < windows[index + 1]) {
                    return false;
                }
            }
            System.arraycopy(fresh, at, moments, 0, rows * rows);
            for (int index = 0; index < windows.length; index += 3) {
                int row = rowOf[windows[index]];
                if (!OpenZones.constrain(moments, rows, 0, row, -windows[index + 1])
                        || !OpenZones.constrain(moments, rows, row, 0, windows[index + 2])) {
                    return false;
                }
            }
            return true;
        }

        private void take(int tag, int source, int edge, CoverMove move, int rows) {
            if (graph.isBreach(edge)) {
                observer.breached(source, edge);
                return;
            }
            int next = graph.follow(source, edge);
            if (graph.isImpossible(next)) {
                return;
            }
            int after = observer.tagAfter(tag, source, move, next);
            observer.moved(tag, source, move, next, after, moments, rows);
            aimAt(next, after & ~RunObserver.RESTART);
            MarkingClocks deadlines = graph.deadlines(next);
            int[] places = deadlines.places;
            for (int index = 0; index < places.length; index++) {
                sourceRows[index + 1] = move.restarts().get(places[index]) ? 0 : rowOf[places[index]];
            }
            if (observer.hasClock(targetTag)) {
                sourceRows[targetRows - 1] = after == targetTag && observer.hasClock(tag) ? rows - 1 : 0;
            }
            OpenZones.project(moments, rows, sourceRows, image, targetRows);
            deadlines.wait(image, targetRows, this);
        }

        @Override
        public void accept(int[] zone) {
            MarkingClocks deadlines = graph.deadlines(target);
            OpenZones.extrapolate(zone, targetRows, deadlines.stops);
            observer.reached(targetTag, target, zone, targetRows);
            if (zonesOf(targetTag).add(target, zone, targetRows, observer.mostZones(targetTag), deadlines)) {
                pending.enqueue(targetTag);
                pending.enqueue(target);
            }
        }
    }
}
