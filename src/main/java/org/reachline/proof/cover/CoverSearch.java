package org.reachline.proof.cover;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Finds zones that hold every moment of every run of a cover, for each marking and each tag of an observer. It runs once, on one thread,
 * and takes the oldest marking first, so that its zones have mostly settled before they are passed on. It throws {@link NoVerdictException} once its budget or the memory is spent.
 */
public final class CoverSearch {
    /** A comparison of two zones costs about this part of a move. */
    private static final int COMPARISONS_PER_MOVE = 4;

    /** A move from a zone with many clocks counts as several. */
    private static final int BOUNDS_PER_MOVE = 128;

    private static final int LOOKS_PER_MOVE = 64;
    private static final int MARKINGS_PER_FURTHER_ZONE = 8;

    /** So often the work is held against the budget. */
    private static final int EXPANSIONS_PER_LOOK = 256;

    /** A search with a smaller budget is not worth a look for swaps. */
    private static final long WORK_FOR_SYMMETRY = 1_000_000;

    final SearchMeter meter;

    private final CoverNet net;
    private final long mostWork;

    private final List<ZoneLists> zones = new ArrayList<>();
    /** By tag, the zones of each marking. */
    private final List<ZoneLists> byTag = new ArrayList<>();
    /** A copy of the zones that are being expanded, since an edge may lead back to their marking. */
    private int[] fresh = {};
    /** A marking and a tag for each list that has fresh zones. */
    private final LongHeapPriorityQueue pending = new LongHeapPriorityQueue();

    /** A new marking's steps cost a look at each place and each transition. */
    private final int workPerMarking;

    private @Nullable CoverGraph graph;
    private long work;

    /** @param mostWork counts the moves from zones, each of which takes some tenths of a microsecond */
    public CoverSearch(CoverNet net, MemoryAccount memory, long mostWork) {
        this.net = net;
        meter = new SearchMeter(memory);
        meter.charge(net.heapBytes());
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

    /** Whether nearly each marking has had one zone at a time, so that a search with hulls would cost the same. */
    public boolean hasFewZones() {
        return zones.stream().mapToLong(lists -> lists.furtherZones).sum() * MARKINGS_PER_FURTHER_ZONE < markings();
    }

    void spend(long more) {
        work += more;
        Interruption.poll();
        if (work() > mostWork) {
            throw tooLarge();
        }
    }

    /** @param horizon the observer's clock is exact up to this time at least, and up to twice the sum of the net's timers */
    CoverGraph newGraph(long horizon) {
        return newGraph(horizon, List.of());
    }

    /** Returns a graph in which one marking stands for all that differ by an exchange of equal parts, if the search may become large. */
    CoverGraph newSortedGraph(long horizon, CoverStructure.Fixed fixed) {
        return newGraph(horizon, findSwaps(fixed));
    }

    List<CoverRenaming> findSwaps(CoverStructure.Fixed fixed) {
        return mostWork < WORK_FOR_SYMMETRY ? List.of() : CoverStructure.swapsOf(net, fixed);
    }

    CoverGraph newGraph(long horizon, List<CoverRenaming> swaps) {
        graph = new CoverGraph(net, new ClockPlaces(net, horizon), new Symmetry(net, swaps, meter), meter);
        return graph;
    }

    public int swaps() {
        return graph == null ? 0 : graph.symmetry.swaps.size();
    }

    ZoneLists zonesOf(int tag) {
        while (byTag.size() <= tag) {
            byTag.add(newZoneLists());
        }
        return byTag.get(tag);
    }

    /** Lets the search run again on the same graph. Its work adds up. */
    void forgetZones() {
        byTag.clear();
    }

    /** Returns lists whose work counts as the search's. */
    ZoneLists newZoneLists() {
        zones.add(new ZoneLists(meter));
        return zones.getLast();
    }

    /** Counts one move from a zone with so many bounds. */
    void countMove(int size) {
        int moves = 1 + size / BOUNDS_PER_MOVE;
        work += moves;
        meter.tick(moves);
    }

    /** Searches until nothing is new, or the observer has seen enough. */
    void run(CoverGraph graph, RunObserver observer) {
        ZoneStepper stepper = new ZoneStepper(graph, observer, (tag, marking, zone, rows) -> {
            MarkingClocks deadlines = graph.deadlines(marking);
            OpenZones.extrapolate(zone, rows, deadlines.stops);
            observer.reached(tag, marking, zone, rows);
            if (zonesOf(tag).add(marking, zone, rows, observer.mostZones(tag), deadlines)) {
                pending.enqueue((long) marking << Integer.SIZE | tag);
            }
        });
        net.entries().stream().forEach(stepper::enter);
        for (long turn = 1; !pending.isEmpty() && !observer.hasSeenEnough(); turn++) {
            long next = pending.dequeueLong();
            expand(graph, stepper, (int) next, (int) (next >>> Integer.SIZE));
            if (turn % EXPANSIONS_PER_LOOK == 0) {
                spend(0);
            }
        }
    }

    private void expand(CoverGraph graph, ZoneStepper stepper, int tag, int source) {
        int rows = stepper.startFrom(source, tag);
        int size = rows * rows;
        ZoneLists lists = zonesOf(tag);
        int first = lists.takeFresh(source);
        int length = (lists.count(source) - first) * size;
        fresh = fresh.length < length ? new int[2 * length] : fresh;
        System.arraycopy(lists.zones(source), ZoneLists.FIRST_ZONE + first * size, fresh, 0, length);
        for (int edge = graph.firstEdge(source); edge < graph.firstEdge(source + 1); edge++) {
            CoverMove move = graph.move(edge);
            for (int at = 0; at < length; at += size) {
                countMove(size);
                stepper.follow(edge, move, fresh, at);
            }
        }
    }
}
