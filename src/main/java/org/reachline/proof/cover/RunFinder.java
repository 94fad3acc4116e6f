package org.reachline.proof.cover;

import static org.reachline.proof.cover.OpenZones.INFINITE;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds a timed run of a cover after which an observer has seen enough. It merges zones only where that adds no point, and remembers where
 * each new one came from. Then it goes back from the end, each time to the first zone that had the moment which it has picked.
 *
 * <p>It may miss runs, and where deadlines cross, its times may be wrong. So whoever shows a run to a user replays it first. Use once, on one
 * thread.
 */
final class RunFinder implements ZoneStepper.Sink {
    private static final int MOST_ZONES = 200;

    /** A zone is that of an arrival or of a source. A cell has a list of arrivals. */
    private static final int BYTES_PER_ZONE = 2 * SearchMeter.OBJECT_BYTES;

    private static final int BYTES_PER_CELL = 4 * SearchMeter.OBJECT_BYTES;
    private static final int EXPANSIONS_PER_LOOK = 64;

    private final CoverSearch search;
    private final CoverGraph graph;
    private final RunObserver observer;
    private final ZoneStepper stepper;

    private final ZoneLists zones;
    private final Long2ObjectMap<Cell> cells = new Long2ObjectOpenHashMap<>();
    private final Deque<Cell> pending = new ArrayDeque<>();

    /** What is being expanded, or null at an entry. */
    private @Nullable Source source;

    private int edge;
    private @Nullable Arrival last;

    /** A marking with a tag, the number of its list of zones, and all that has been added to that. */
    private record Cell(int tag, int marking, int list, List<Arrival> arrivals) {}

    private record Source(Cell cell, int[] zone) {}

    private record Arrival(
            Cell cell, int[] zone, int rows, @Nullable Source source, int edge) {}

    RunFinder(CoverSearch search, CoverGraph graph, RunObserver observer) {
        this.search = search;
        this.graph = graph;
        this.observer = observer;
        stepper = new ZoneStepper(graph, observer, this);
        zones = search.newZoneLists();
    }

    Optional<CoverRun> find() {
        graph.net.entries().stream().forEach(stepper::enter);
        for (long turn = 1; last == null && !pending.isEmpty(); turn++) {
            expand(pending.remove());
            if (turn % EXPANSIONS_PER_LOOK == 0) {
                search.spend(0);
            }
        }
        return Optional.ofNullable(last).flatMap(this::runTo);
    }

    private void expand(Cell cell) {
        int rows = stepper.startFrom(cell.marking, cell.tag);
        List<int[]> fresh = new ArrayList<>();
        for (int index = zones.takeFresh(cell.list); index < zones.count(cell.list); index++) {
            fresh.add(copy(zones.zones(cell.list), ZoneLists.FIRST_ZONE + index * rows * rows, rows));
        }
        for (int[] zone : fresh) {
            source = new Source(cell, zone);
            int end = graph.firstEdge(cell.marking + 1);
            for (edge = graph.firstEdge(cell.marking); edge < end && last == null; edge++) {
                search.countMove(zone.length);
                stepper.follow(edge, graph.move(edge), zone, 0);
            }
        }
    }

    private int[] copy(int[] array, int at, int rows) {
        search.meter.charge(BYTES_PER_ZONE + (long) rows * rows * Integer.BYTES);
        return Arrays.copyOfRange(array, at, at + rows * rows);
    }

    @Override
    public void reach(int tag, int marking, int[] zone, int rows) {
        if (last != null) {
            return;
        }
        MarkingClocks deadlines = graph.deadlines(marking);
        OpenZones.extrapolate(zone, rows, deadlines.stops);
        observer.reached(tag, marking, zone, rows);
        Cell cell = cells.computeIfAbsent((long) tag << Integer.SIZE | marking, _ -> {
            search.meter.charge(BYTES_PER_CELL);
            return new Cell(tag, marking, cells.size(), new ArrayList<>(1));
        });
        if (observer.hasSeenEnough()) {
            last = new Arrival(cell, copy(zone, 0, rows), rows, source, edge);
        } else if (!zones.holds(cell.list, zone, rows)) {
            cell.arrivals.add(new Arrival(cell, copy(zone, 0, rows), rows, source, edge));
            if (zones.add(cell.list, zone, rows, MOST_ZONES, deadlines)) {
                pending.add(cell);
            }
        }
    }

    private Optional<CoverRun> runTo(Arrival end) {
        List<CoverRun.Visit> visits = new ArrayList<>(List.of(graph.visit(end.cell.marking)));
        List<CoverMove> moves = new ArrayList<>();
        List<Integer> delays = new ArrayList<>();
        int[] point = null;
        Arrival arrival = end;
        for (Source from = end.source; from != null; from = arrival.source) {
            search.spend(1);
            search.meter.charge(3 * SearchMeter.OBJECT_BYTES + SearchMeter.bytesOfInts(graph.net.placeCount()));
            int rows = stepper.startFrom(from.cell.marking, from.cell.tag);
            stepper.follow(arrival.edge, graph.move(arrival.edge), from.zone, 0);
            int[] moments = stepper.moments;
            if (point == null) {
                if (observer.hasClock(from.cell.tag) && observer.seeksLongTimes()) {
                    int longest = Math.min(OpenZones.highest(moments, rows, rows - 1), CoverNet.LONGEST_TIME);
                    OpenZones.constrain(moments, rows, 0, rows - 1, -longest);
                }
                point = lowestPoint(moments, rows);
            } else {
                Goal goal = new Goal(arrival, point);
                goal.keepWhatLeadsToIt(moments, rows);
                point = lowestPoint(moments, rows);
                delays.add(goal.delayAfter(point));
            }
            moves.add(graph.move(arrival.edge));
            visits.add(graph.visit(from.cell.marking));
            arrival = firstWith(point, from.cell);
            if (arrival == null) {
                return Optional.empty();
            }
        }
        if (point != null) {
            delays.add(Arrays.stream(new Goal(arrival, point).lowest).max().orElseThrow());
        }
        List<CoverRun.TimedMove> timed = new ArrayList<>();
        for (int index = moves.size() - 1; index >= 0; index--) {
            timed.add(new CoverRun.TimedMove(
                    delays.get(index),
                    moves.get(index).transitions(),
                    moves.get(index).change()));
        }
        return Optional.of(new CoverRun(visits.reversed(), timed));
    }

    /** There is none if the cell's zones have become a hull. */
    private static @Nullable Arrival firstWith(int[] point, Cell cell) {
        int rows = point.length;
        int[] zone = new int[rows * rows];
        Arrays.setAll(zone, index -> point[index / rows] - point[index % rows]);
        return cell.arrivals.stream()
                .filter(arrival -> OpenZones.isWithin(zone, 0, arrival.zone, 0, zone.length))
                .findFirst()
                .orElse(null);
    }

    /** The last row, which may be the observer's, comes first. */
    private static int[] lowestPoint(int[] zone, int rows) {
        int[] point = new int[rows];
        for (int row = rows - 1; row > 0; row--) {
            point[row] = OpenZones.lowest(zone, row);
            OpenZones.constrain(zone, rows, row, 0, point[row]);
        }
        return point;
    }

    /** The moments that are as good as one of an arrival's. The search has added points to that, so its edge may lead only to others. */
    private final class Goal {
        final int[] lowest;
        private final int[] highest;
        private final boolean urgent;

        Goal(Arrival arrival, int[] point) {
            MarkingClocks deadlines = graph.deadlines(arrival.cell.marking);
            urgent = deadlines.urgent;
            lowest = point.clone();
            highest = point.clone();
            for (int row = 1; row < point.length; row++) {
                boolean ofObserver = row > deadlines.places.length;
                int stop = deadlines.stops[row];
                if (ofObserver ? !observer.seeksLongTimes() : deadlines.isEager(row)) {
                    lowest[row] = 0;
                } else if (ofObserver
                        || (point[row] >= stop && OpenZones.highest(arrival.zone, arrival.rows, row) > stop)) {
                    lowest[row] = Math.min(point[row], stop);
                    highest[row] = INFINITE;
                }
            }
        }

        /** Takes the moments of the edge that the stepper has followed last. */
        void keepWhatLeadsToIt(int[] moments, int rows) {
            int[] from = stepper.sourceRows;
            for (int row = 1; row < lowest.length; row++) {
                if (urgent) {
                    OpenZones.constrain(moments, rows, 0, from[row], -lowest[row]);
                }
                for (int other = 0; other < lowest.length && highest[row] != INFINITE; other++) {
                    if (other == 0 || from[row] != from[other]) {
                        OpenZones.constrain(moments, rows, from[row], from[other], highest[row] - lowest[other]);
                    }
                }
            }
        }

        int delayAfter(int[] moment) {
            int delay = 0;
            for (int row = 1; row < lowest.length; row++) {
                delay = Math.max(delay, lowest[row] - moment[stepper.sourceRows[row]]);
            }
            return delay;
        }
    }
}
