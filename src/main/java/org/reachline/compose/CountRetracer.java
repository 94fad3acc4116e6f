package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.layout.Level;

/**
 * Finds a path from an entry by going backwards from its goal, moment by moment. It always goes on from a moment of the earliest turn
 * in the {@link CountHistory}, and among those from one that looks new and has nearly the declared marking. Every
 * reachable moment has a way back, so a rare goal is no harder than a common one. Use once.
 */
final class CountRetracer {
    private static final int WAIT = -2;

    /** A switch that drops a line has very many sources, any of which will do. */
    private static final int MOST_SOURCES = 16;

    private static final int MOVES_PER_TOKEN = 16;
    private static final int MOVES_PER_RARITY = 32;
    private static final int WORK_PER_VALUE = 4;
    private static final int BYTES_PER_LINK = 200;

    private final SymbolicTask task;
    private final Forest forest;
    private final CountHistory history;
    private final Set<Visit> seen = new HashSet<>();
    private final StateNovelty novelty = new StateNovelty();
    private final Queue<Link> queue =
            new PriorityQueue<>(Comparator.comparingInt(Link::turn).thenComparingLong(Link::cost));
    private long bytes;

    /**
     * A moment on a way to the goal.
     *
     * @param action what leads to the next: the index of a switch, {@link Visit#NO_SWITCH} for a step, or {@link #WAIT}
     */
    private record Link(Visit moment, int action, @Nullable Link next, int length, int turn, long cost) {}

    private CountRetracer(SymbolicTask task, CountHistory history) {
        this.task = task;
        this.history = history;
        forest = task.forest;
    }

    /**
     * Returns the end of a path, unless this much work gets it no turn further back. The history must meet the goal. It may tidy the forest.
     *
     * @param exact whether the goal holds states, and the path must end in one; otherwise it ends in a state that waits into the goal
     */
    static Optional<Visit> find(
            SymbolicTask task,
            CountHistory history,
            ToIntFunction<SymbolicConfiguration> goal,
            boolean exact,
            long work) {
        long room = task.forest.meter.headroom() / 2;
        if (work == 0 || room < StateNovelty.BYTES) {
            return Optional.empty();
        }
        CountRetracer search = new CountRetracer(task, history);
        return task.traced(() -> {
            search.allocate(StateNovelty.BYTES);
            search.begin(goal, exact);
            Optional<Link> first = search.run(work, room);
            task.forest.meter.free(search.bytes);
            return first.map(search::forwards);
        });
    }

    private void begin(ToIntFunction<SymbolicConfiguration> goal, boolean exact) {
        Visit end = history.oldest(task, goal);
        if (exact && !isEntry(end)) {
            addActionsInto(new Link(end, WAIT, null, 0, CountHistory.NEVER, 0));
        } else {
            add(end.mode, forest.singleton(end.state), WAIT, null);
        }
    }

    private Optional<Link> run(long work, long room) {
        long begun = forest.meter.work();
        int earliest = CountHistory.NEVER;
        while (!queue.isEmpty() && forest.meter.work() - begun < work && bytes < room) {
            Link link = queue.remove();
            if (link.turn < earliest) {
                earliest = link.turn;
                begun = forest.meter.work();
            }
            SymbolicConfiguration mode = link.moment.mode;
            if (isEntry(link.moment)) {
                return Optional.of(link);
            }
            addActionsInto(link);
            int here = forest.singleton(link.moment.state);
            add(
                    mode,
                    task.images.sources(
                            history.knownAfter(link.turn, mode), mode.dynamics().tick(), here),
                    WAIT,
                    link);
            forest.tidy();
        }
        return Optional.empty();
    }

    private boolean isEntry(Visit moment) {
        return task.entries.contains(moment.mode.index()) && Arrays.equals(moment.mode.declared(), moment.state);
    }

    private void addActionsInto(Link link) {
        SymbolicConfiguration mode = link.moment.mode;
        int here = forest.singleton(link.moment.state);
        add(
                mode,
                task.images.sources(
                        history.knownAfter(link.turn, mode), mode.dynamics().step(), here),
                Visit.NO_SWITCH,
                link);
        forest.meter.spend(task.passages.size() / 8);
        for (SymbolicSwitch passage : task.passages) {
            if (passage.target() == mode.index()) {
                SymbolicConfiguration source = task.modes.get(passage.source());
                add(source, task.uncross(passage, history.knownAfter(link.turn, source), here), passage.index(), link);
            }
        }
    }

    private void add(SymbolicConfiguration mode, int moments, int action, @Nullable Link next) {
        int length = next == null ? 0 : next.length + 1;
        for (int left = moments, taken = 0; left != Forest.EMPTY && taken < MOST_SOURCES; taken++) {
            int[] vector = forest.first(left);
            left = forest.difference(left, forest.singleton(vector));
            forest.meter.spend(WORK_PER_VALUE * (1 + vector.length));
            Visit moment = Visit.at(mode, vector);
            if (seen.add(moment)) {
                allocate(BYTES_PER_LINK + (long) Integer.BYTES * vector.length);
                int turn = history.firstTurn(mode, known -> forest.contains(known, vector));
                long tokens = tokensFromDeclared(mode, vector);
                long ordinary = novelty.add(StateNovelty.mix(tokens, turn), vector);
                queue.add(new Link(
                        moment,
                        action,
                        next,
                        length,
                        turn,
                        tokens * MOVES_PER_TOKEN + ordinary * MOVES_PER_RARITY + length));
            }
        }
    }

    private static long tokensFromDeclared(SymbolicConfiguration mode, int[] vector) {
        List<? extends Level> levels = mode.layout().levels();
        long tokens = 0;
        for (int level = 0; level < vector.length; level++) {
            int[] marking = levels.get(level).state(vector[level]).marking();
            int[] declared = levels.get(level).state(0).marking();
            for (int place = 0; place < marking.length; place++) {
                tokens += Math.abs(marking[place] - declared[place]);
            }
        }
        return tokens;
    }

    private Visit forwards(Link first) {
        Visit end = first.moment;
        Link waitBegun = first;
        for (Link link = first; link.next != null; link = link.next) {
            if (link.action != WAIT) {
                Visit target = link.next.moment;
                Link source = link.action == Visit.NO_SWITCH ? link : earliestSource(waitBegun, link.action, target);
                end = new Visit(target.mode, target.state, end, waitBegun.length - source.length, link.action);
                waitBegun = link.next;
            }
        }
        return end;
    }

    /** The edge of a switch has the least wait that leads to its target. */
    private Link earliestSource(Link waitBegun, int switchIndex, Visit target) {
        Link source = waitBegun;
        while (!Arrays.equals(
                task.passages.get(switchIndex).carry().orElseThrow().image(source.moment.state), target.state)) {
            source = requireNonNull(source.next);
        }
        return source;
    }

    private void allocate(long more) {
        forest.meter.allocate(more);
        bytes += more;
    }
}
