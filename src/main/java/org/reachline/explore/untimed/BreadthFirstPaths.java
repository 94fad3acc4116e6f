package org.reachline.explore.untimed;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.PathSearch;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.untimed.table.StateWidths;
import org.reachline.explore.untimed.table.VisitedSet;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.FoundPaths;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;

/**
 * Finds shortest paths by searching all states again, breadth first, on one thread. It serves where a guided search has too
 * little memory.
 *
 * <p>Its queue lies in files and is kept. States are expanded in <i>chunks</i>, and it notes where each chunk's new successors
 * begin. So a state's predecessor is found by expanding one chunk again.
 *
 * <p>When memory runs out, it forgets the visited states but for the latest, and skips the {@link Repeats} among those that wait.
 */
final class BreadthFirstPaths implements PathSearch {
    private static final int CHUNK_STATES = 512;
    private static final int HELD_PER_KEPT = 3;

    private final Task task;
    private final StateGraph graph;
    private final StateWidths shape;
    private final Interpreter interpreter;
    private final MemoryPool pool;
    private final MemoryAccount memory;
    private StateExpander expander;
    private final StateFiles queue;
    private final StateBuffer successors = new StateBuffer(this::payFor);
    private final long[] chunk;
    private final long[] chunkPositions = new long[CHUNK_STATES];
    private final Repeats repeats;
    private final List<Goal> goals;
    private final FoundPaths found = new FoundPaths();
    private final Set<Goal> wanted;

    // For each chunk, the positions in the queue of its first state and of its first new successor.
    private final LongArrayList chunkStarts = new LongArrayList();
    private final LongArrayList successorStarts = new LongArrayList();

    /** The goals that were met, with the positions of their states. The walk back from the first may have begun. */
    private final Deque<Met> met = new ArrayDeque<>();

    private final List<Move> backwards = new ArrayList<>();
    private @Nullable VisitedSet visited;

    /** The states from here to the queue's end are yet to be put into a new visited set. */
    private long recalled;

    private long latestKept;
    private long expandedWhenForgotten = -1;
    private long expanded;
    private long levelEnd;
    private int depth;
    private long successorBytes;

    /** Whether the expander was left in the middle of a step. */
    private boolean cutShort;

    private record Met(Goal goal, long position) {}

    /** Every reachable state fits the graph's encoding. */
    BreadthFirstPaths(
            Task task, StateGraph graph, List<Goal> goals, MemoryPool pool, SpillFiles files, WorkLimits portions) {
        this.task = task;
        this.graph = graph;
        this.pool = pool;
        memory = new MemoryAccount(pool);
        shape = StateWidths.of(graph);
        interpreter = new Interpreter(task.model());
        expander = graph.newExpander();
        queue = new StateFiles(shape, files, portions.batchBytes());
        chunk = new long[CHUNK_STATES * shape.words()];
        repeats = new Repeats(queue, shape, pool);
        wanted = new HashSet<>(goals);
        this.goals = goals;
    }

    @Override
    public boolean advance() {
        try {
            if (!met.isEmpty()) {
                stepBack(met.removeFirst());
            } else if (!repeats.advance()) {
                search();
            }
        } catch (NoVerdictException noRoom) {
            if (noRoom.reason() == NoVerdictException.Reason.DISK_FULL) {
                throw noRoom;
            }
            wanted.clear();
        }
        return !wanted.isEmpty() || !met.isEmpty();
    }

    private void search() {
        try {
            if (visited == null) {
                visited = new VisitedSet(shape, pool, 1);
            } else if (queue.size() == 0) {
                begin(visited);
            } else if (recalled < queue.size()) {
                int count = queue.read(recalled, CHUNK_STATES, chunk);
                visited.keepNew(chunk, count);
                recalled += count;
            } else {
                expandChunk(visited);
            }
        } catch (NoVerdictException noRoom) {
            if (noRoom.reason() != NoVerdictException.Reason.OUT_OF_MEMORY || visited == null || levelEnd == 0) {
                throw noRoom;
            }
            forget(visited, noRoom);
            if (cutShort) {
                expander = graph.newExpander();
                cutShort = false;
            }
        }
    }

    /** Most steps that lead back end in the latest states. Without those, the search would spread backwards. */
    private void forget(VisitedSet full, NoVerdictException noRoom) {
        boolean stuck = expanded == expandedWhenForgotten;
        if (stuck && latestKept == 0) {
            throw noRoom;
        }
        latestKept = (stuck ? latestKept : Math.min(full.size(), queue.size())) / HELD_PER_KEPT;
        recalled = queue.size() - latestKept;
        expandedWhenForgotten = expanded;
        full.close();
        visited = null;
        repeats.begin(expanded);
    }

    private void begin(VisitedSet known) {
        for (int entry : task.entries()) {
            long[] state = graph.entry(entry);
            queue.add(state, known.keepNew(state, 1));
        }
        levelEnd = queue.size();
        recalled = queue.size();
    }

    /** If memory runs out, the same chunk comes again. */
    private void expandChunk(VisitedSet known) {
        if (expanded == levelEnd) {
            levelEnd = queue.size();
            checkState(expanded < levelEnd, "no path leads to a goal that was met");
            if (++depth > Witness.MAX_MOVES) {
                wanted.forEach(goal -> found.add(Witness.untraced(goal, Witness.Path.TOO_LONG)));
                wanted.clear();
                return;
            }
        }
        int read = queue.read(expanded, (int) Math.min(CHUNK_STATES, levelEnd - expanded), chunk);
        int count = dropRepeats(read);
        if (count == 0) {
            expanded += read;
            return;
        }
        successors.setLength(0);
        int done = expander.expand(chunk, 0, count, successors);
        for (StateExpander.Sighting sighting : expander.sightings()) {
            if (wanted.remove(sighting.goal())) {
                met.add(new Met(sighting.goal(), chunkPositions[sighting.index()]));
            }
        }
        int fresh = known.keepNew(successors.words(), successors.length() / shape.words());
        if (fresh > 0) {
            memory.take(3L * Long.BYTES);
            chunkStarts.add(expanded);
            successorStarts.add(queue.size());
            queue.add(successors.words(), fresh);
            recalled = queue.size();
        }
        expanded = chunkPositions[done - 1] + 1;
    }

    /** The successors of a chunk are needed together. They may double before the next call, by a copy. */
    private void payFor(StateBuffer crowded) {
        long more = Math.max(0, 3L * Long.BYTES * crowded.length() - successorBytes);
        cutShort = true;
        memory.take(more);
        cutShort = false;
        successorBytes += more;
    }

    /** Returns how many of the chunk's states are left. */
    private int dropRepeats(int count) {
        int left = 0;
        for (int index = 0; index < count; index++) {
            if (!repeats.isRepeat(expanded + index)) {
                System.arraycopy(chunk, index * shape.words(), chunk, left * shape.words(), shape.words());
                chunkPositions[left++] = expanded + index;
            }
        }
        return left;
    }

    private void stepBack(Met end) {
        queue.read(end.position(), 1, chunk);
        State state = graph.unpack(chunk, 0);
        int nearest = LongArrays.binarySearch(successorStarts.elements(), 0, successorStarts.size(), end.position());
        int index = nearest >= 0 ? nearest : ~nearest - 1;
        if (index < 0) {
            found.add(new Witness(end.goal(), state.configuration(), List.copyOf(backwards.reversed())));
            backwards.clear();
            return;
        }
        long[] target = Arrays.copyOf(chunk, shape.words());
        long position = chunkStarts.getLong(index);
        while (!leadsTo(position, target)) {
            position++;
        }
        backwards.add(interpreter.moveBetween(graph.unpack(chunk, 0), state).orElseThrow());
        met.addFirst(new Met(end.goal(), position));
    }

    /** A state and its hint always give the same successors, with the same hints. It leaves that state in the chunk. */
    private boolean leadsTo(long position, long[] target) {
        queue.read(position, 1, chunk);
        successors.setLength(0);
        expander.expand(chunk, 0, 1, successors);
        for (int at = 0; at < successors.length(); at += target.length) {
            if (Arrays.equals(successors.words(), at, at + target.length, target, 0, target.length)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public List<Witness> witnesses() {
        return goals.stream().map(found::of).toList();
    }

    @Override
    public long visits() {
        return expanded;
    }

    @Override
    public void close() {
        try (memory;
                repeats;
                queue) {
            if (visited != null) {
                visited.close();
            }
        }
    }
}
