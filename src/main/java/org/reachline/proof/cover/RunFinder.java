package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds a run of a cover after which an observer has seen enough, with the fewest moves. Each zone remembers the one that it came from, and
 * is never enlarged, so that the run can be given times. It may miss runs, and where deadlines cross, its times may be wrong: whoever shows a
 * run to a user replays it first. Use once, on one thread.
 */
final class RunFinder implements ZoneStepper.Sink {
    private static final int MOST_ZONES = 200;
    private static final int BYTES_PER_NODE = 64;
    private static final int NODES_PER_POLL = 64;

    private final CoverSearch search;
    private final CoverGraph graph;
    private final RunObserver observer;
    private final ZoneStepper stepper;

    private final ZoneLists known;
    private final Long2IntMap listOf = new Long2IntOpenHashMap();
    private final Deque<Node> pending = new ArrayDeque<>();

    private @Nullable Node source;
    private int edge;
    private @Nullable Node last;
    private boolean retracing;

    /** The moments of a marking that an edge leads to from those of another. */
    private record Node(int tag, int marking, int[] zone, @Nullable Node parent, int edge) {}

    RunFinder(CoverSearch search, CoverGraph graph, RunObserver observer) {
        this.search = search;
        this.graph = graph;
        this.observer = observer;
        stepper = new ZoneStepper(graph, observer, this);
        known = search.newZoneLists();
    }

    Optional<CoverRun> find() {
        graph.net.entries().stream().forEach(stepper::enter);
        for (long turn = 1; last == null && !pending.isEmpty(); turn++) {
            Node node = pending.remove();
            source = node;
            stepper.startFrom(node.marking, node.tag);
            int end = graph.firstEdge(node.marking + 1);
            for (edge = graph.firstEdge(node.marking); edge < end && last == null; edge++) {
                search.countMove(node.zone.length);
                stepper.follow(edge, graph.move(edge), node.zone, 0);
            }
            if (turn % NODES_PER_POLL == 0) {
                search.spend(0);
            }
        }
        return Optional.ofNullable(last).map(this::runTo);
    }

    @Override
    public void reach(int tag, int marking, int[] zone, int rows) {
        if (retracing || last != null) {
            return;
        }
        Node node = new Node(tag, marking, Arrays.copyOf(zone, rows * rows), source, edge);
        observer.reached(tag, marking, zone, rows);
        if (observer.hasSeenEnough()) {
            last = node;
            return;
        }
        MarkingClocks deadlines = graph.deadlines(marking);
        OpenZones.extrapolate(zone, rows, deadlines.stops);
        int list = listOf.computeIfAbsent((long) tag << Integer.SIZE | marking, _ -> listOf.size());
        if (!known.holds(list, zone, rows)) {
            known.add(list, zone, rows, MOST_ZONES, deadlines);
            search.memory().take(BYTES_PER_NODE + (long) node.zone.length * Integer.BYTES);
            pending.add(node);
        }
    }

    /** Goes backwards. It picks a moment for the last move, and then for each move one from which the next can be reached. */
    private CoverRun runTo(Node end) {
        retracing = true;
        List<CoverRun.Visit> visits = new ArrayList<>(List.of(graph.visit(end.marking)));
        List<CoverRun.TimedMove> moves = new ArrayList<>();
        int[] later = null;
        CoverMove laterMove = null;
        for (Node node = end; node.parent != null; node = node.parent) {
            int rows = stepper.startFrom(node.parent.marking, node.parent.tag);
            stepper.follow(node.edge, graph.move(node.edge), node.parent.zone, 0);
            int[] moments = stepper.moments;
            if (later != null) {
                moves.add(timed(requireNonNull(laterMove), leadUpTo(later, moments, rows)));
            } else if (observer.hasClock(node.parent.tag) && observer.seeksLongTimes()) {
                int longest = Math.min(OpenZones.highest(moments, rows, rows - 1), CoverNet.LONGEST_TIME);
                OpenZones.constrain(moments, rows, 0, rows - 1, -longest);
            }
            later = lowestPoint(moments, rows);
            laterMove = graph.move(node.edge);
            visits.add(graph.visit(node.parent.marking));
        }
        if (later != null) {
            moves.add(timed(requireNonNull(laterMove), Arrays.stream(later).max().orElseThrow()));
        }
        return new CoverRun(visits.reversed(), moves.reversed());
    }

    /** Keeps those of a move's moments after which the shortest wait leads to a point, and returns that wait. */
    private int leadUpTo(int[] point, int[] moments, int rows) {
        int delay = 0;
        for (int row = 1; row < point.length; row++) {
            delay = Math.max(delay, point[row] - OpenZones.highest(moments, rows, stepper.sourceRows[row]));
        }
        for (int row = 1; row < point.length; row++) {
            fix(moments, rows, stepper.sourceRows[row], point[row] - delay);
        }
        return delay;
    }

    /** The last row, which may be the observer's, comes first. */
    private static int[] lowestPoint(int[] zone, int rows) {
        int[] point = new int[rows];
        for (int row = rows - 1; row > 0; row--) {
            point[row] = OpenZones.lowest(zone, row);
            fix(zone, rows, row, point[row]);
        }
        return point;
    }

    private static void fix(int[] zone, int rows, int row, int value) {
        OpenZones.constrain(zone, rows, row, 0, value);
        OpenZones.constrain(zone, rows, 0, row, -value);
    }

    private static CoverRun.TimedMove timed(CoverMove move, int delay) {
        return new CoverRun.TimedMove(delay, move.transitions(), move.change());
    }
}
