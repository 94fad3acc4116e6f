package org.reachline.shard.timed;

import static com.google.common.base.Preconditions.checkState;
import static org.reachline.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.reachline.clocks.ClockSets;
import org.reachline.interpreter.Interpreter;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.shard.PathSearch;
import org.reachline.shard.Portions;
import org.reachline.shard.SpillFiles;
import org.reachline.symbolic.KeyTable;
import org.reachline.symbolic.MarkingExpansion;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.task.FiringBudget;
import org.reachline.task.Goal;
import org.reachline.task.MemoryAccount;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Witness;

/**
 * Finds shortest paths by searching all states again, breadth first, on one thread. It holds only the visited sets and two
 * layers, and so serves where a guided search has too little memory.
 *
 * <p>Each layer's new states go into a log on disk. A path is found by reading that once, from its end.
 */
final class LayeredPaths implements PathSearch {
    private static final int STEPS_PER_SLICE = 256;

    /** A file's entries are held at once, and then take about this many times its size. */
    private static final int FILES_PER_BATCH = 16;

    private final MemoryAccount memory;
    private final SetGraph graph;
    private final MarkingExpansion expansion;
    private final Interpreter interpreter;
    private final LayerFiles log;
    private final Map<Goal, Witness> witnesses = new LinkedHashMap<>();
    private final FiringBudget firings = new FiringBudget();
    private final Set<Goal> wanted;
    private final KeyTable visited;

    /** The states that the present layer, and the next, may add. */
    private KeyTable offered;

    private KeyTable next;
    private int slot;
    private int layer;
    private final Deque<Walk> walks = new ArrayDeque<>();

    /** Those of a file's entries that the first walk has yet to see. */
    private List<LayerFiles.Entry> unread = new ArrayList<>();

    /** A path that is being built from its end. Its first state lies in a layer, and the log before that in some files. */
    private static final class Walk {
        final Goal goal;
        final List<Move> backwards = new ArrayList<>();
        int[] marking;
        State state;
        int layer;
        int files;

        Walk(Goal goal, int[] marking, State state, int layer, int files) {
            this.goal = goal;
            this.marking = marking;
            this.state = state;
            this.layer = layer;
            this.files = files;
        }
    }

    /** Every reachable marking fits the codec. Closing it closes the account. */
    LayeredPaths(MarkingCodec codec, List<Goal> goals, MemoryAccount memory, SpillFiles files, Portions portions) {
        this.memory = memory;
        wanted = new HashSet<>(goals);
        goals.forEach(goal -> witnesses.put(goal, Witness.untraced(goal, Witness.Path.NOT_FOUND)));
        graph = new SetGraph(codec, memory);
        expansion = new MarkingExpansion(graph, wanted::contains);
        interpreter = new Interpreter(codec.nets().task().model());
        log = new LayerFiles(graph.sets().diagrams(), files, codec.words(), portions.batchBytes() / FILES_PER_BATCH);
        visited = newTable(-1);
        offered = newTable(0);
        next = newTable(1);
        codec.nets()
                .task()
                .entries()
                .forEach(entry -> graph.entry(entry, (marking, set) -> offer(offered, marking, set)));
    }

    private KeyTable newTable(int number) {
        return new KeyTable(graph.codec().words(), HashCommon.mix(number + 2L), memory);
    }

    @Override
    public boolean advance() {
        try {
            for (int step = 0; step < STEPS_PER_SLICE && hasWork(); step++) {
                if (graph.sets().collectIfDue(visited.size(), this::update)) {
                    log.endFile();
                }
                if (!walks.isEmpty()) {
                    stepBack(walks.getFirst());
                } else if ((slot = offered.nextFrom(slot)) < offered.cells.length) {
                    visit(
                            Arrays.copyOfRange(
                                    offered.cells, slot, slot + graph.codec().words()),
                            offered.value(slot));
                    slot = offered.after(slot);
                } else {
                    turnLayer();
                }
            }
        } catch (NoVerdictException noRoom) {
            wanted.clear();
            walks.clear();
        }
        return hasWork();
    }

    private boolean hasWork() {
        return !wanted.isEmpty() || !walks.isEmpty();
    }

    private void visit(int[] marking, int set) {
        int at = visited.find(marking, 0);
        long added = graph.sets().addNew(visited.value(at), set);
        store(visited, at, marking, ClockSets.unionOf(added));
        int fresh = graph.sets().diagrams().intern(ClockSets.newOf(added));
        if (fresh != EMPTY) {
            log.add(new LayerFiles.Entry(layer, marking, fresh));
            expansion.open(marking, fresh);
            for (Goal goal : expansion.goalsMet()) {
                wanted.remove(goal);
                walks.add(new Walk(goal, marking, expansion.stateMeeting(goal), layer, log.endFile()));
            }
            expansion.expand((target, image) -> offer(next, target, image));
        }
    }

    private void offer(KeyTable table, int[] marking, int set) {
        int at = table.find(marking, 0);
        int known = table.value(at);
        store(
                table,
                at,
                marking,
                known == EMPTY
                        ? graph.sets().diagrams().intern(set)
                        : graph.sets().union(known, set));
    }

    private static void store(KeyTable table, int at, int[] marking, int set) {
        if (table.value(at) == EMPTY) {
            table.add(at, marking, 0, set);
        } else {
            table.setValue(at, set);
        }
    }

    private void turnLayer() {
        checkState(next.size() > 0, "no path leads to a goal that was met");
        memory.free(offered.cells);
        offered = next;
        slot = 0;
        next = newTable(++layer + 1);
        if (layer > Witness.MAX_MOVES) {
            wanted.forEach(goal -> witnesses.put(goal, Witness.untraced(goal, Witness.Path.TOO_LONG)));
            wanted.clear();
        }
    }

    private void stepBack(Walk walk) {
        if (walk.layer == 0) {
            witnesses.put(
                    walk.goal,
                    firings.admit(new Witness(
                            walk.goal, walk.state.configuration(), List.copyOf(walk.backwards.reversed()))));
            walks.removeFirst();
            unread.clear();
        } else if (unread.isEmpty()) {
            unread = log.read(--walk.files);
        } else {
            LayerFiles.Entry entry = unread.removeLast();
            if (entry.layer() == walk.layer - 1
                    && expansion.open(entry.marking(), entry.set()).leadsTo(walk.marking, walk.state)) {
                State source = expansion.predecessorOf(walk.marking, walk.state);
                walk.backwards.add(interpreter.moveBetween(source, walk.state).orElseThrow());
                walk.marking = entry.marking();
                walk.state = source;
                walk.layer--;
            }
        }
    }

    private void update(IntUnaryOperator keep) {
        List.of(visited, offered, next).forEach(table -> table.replaceValues(keep));
        unread.replaceAll(entry -> new LayerFiles.Entry(entry.layer(), entry.marking(), keep.applyAsInt(entry.set())));
    }

    @Override
    public List<Witness> witnesses() {
        return List.copyOf(witnesses.values());
    }

    @Override
    public long visits() {
        return visited.size();
    }

    @Override
    public void close() {
        try (memory) {
            log.close();
        }
    }
}
