package org.reachline.explore.forward;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.PathSearch;
import org.reachline.explore.shard.Rereading;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.FoundPaths;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * Finds shortest paths by searching all states again, breadth first, on one thread. It serves where a guided search has too
 * little memory.
 *
 * <p>Its layers lie in a log on disk, where a path is found by reading them backwards. A <i>turn</i> expands some files of one
 * layer, and adds their successors to the log. When memory runs out, the tables are dropped and the turn begins again with new
 * ones. The files that were waiting by then get their visited states from a pass over the log.
 */
final class LayeredPaths implements PathSearch {
    /** A file's entries are held at once, and then take about this many times its size. */
    private static final int FILES_PER_BATCH = 16;

    /** The successors of one file must fit the memory. */
    private static final int FILES_PER_MEMORY = 256;

    /** Memory holds a turn's states, those just before them, and their successors. */
    private static final int TURNS_PER_MEMORY = 3;

    private final MarkingCodec codec;
    private final MemoryAccount memory;
    private final Interpreter interpreter;
    private final LayerFiles log;
    private final List<Goal> goals;
    private final FoundPaths found = new FoundPaths();
    private final Rereading rereading = new Rereading();
    private final Set<Goal> wanted;
    private final Deque<Walk> walks = new ArrayDeque<>();

    /** The first file of each layer. The last layer is being written, and the one before it expanded. */
    private final IntArrayList layerStarts = IntArrayList.of(0);

    private @Nullable LayerTables tables;
    private Phase phase = Phase.BETWEEN_TURNS;
    private int mostFilesOfTurn = Integer.MAX_VALUE;
    private long visits;

    // Positions in the log.
    private int turnStart;
    private int turnEnd;
    private int nextFile;
    private int turnStartOfTables;
    private int forgottenEnd;

    private enum Phase {
        BETWEEN_TURNS,
        SEEKING,
        RECALLING,
        EXPANDING,
        WRITING
    }

    /** A path that is being built from its end. Its first state lies in a layer, and its predecessor before some file. */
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
    LayeredPaths(MarkingCodec codec, List<Goal> goals, MemoryAccount memory, SpillFiles files, WorkLimits portions) {
        this.codec = codec;
        this.memory = memory;
        wanted = new HashSet<>(goals);
        this.goals = goals;
        interpreter = new Interpreter(codec.nets().task().model());
        long fileBytes = Math.min(portions.batchBytes() / FILES_PER_BATCH, memory.roomBytes() / FILES_PER_MEMORY);
        log = new LayerFiles(files, codec.words(), Math.max(1, fileBytes));
    }

    @Override
    public boolean advance() {
        try {
            if (tables == null) {
                tables = new LayerTables(codec, wanted::contains, log, memory);
            } else if (!walks.isEmpty()) {
                stepBack(walks.getFirst(), tables);
            } else if (!wanted.isEmpty()) {
                search(tables);
            }
        } catch (NoVerdictException noRoom) {
            if (noRoom.reason() != NoVerdictException.Reason.OUT_OF_MEMORY || !forget()) {
                wanted.clear();
                walks.clear();
            }
        }
        return !wanted.isEmpty() || !walks.isEmpty();
    }

    /** Drops the tables, and sizes the turns by what fitted them. Returns false if not even one file does. */
    private boolean forget() {
        tables = null;
        memory.close();
        int fitted = turnStart - turnStartOfTables;
        mostFilesOfTurn =
                fitted > 0 ? Math.ceilDiv(fitted, TURNS_PER_MEMORY) : Math.min(mostFilesOfTurn, log.size()) / 2;
        turnStartOfTables = turnStart;
        forgottenEnd = log.size();
        phase = Phase.BETWEEN_TURNS;
        return mostFilesOfTurn > 0;
    }

    private void search(LayerTables held) {
        switch (phase) {
            case BETWEEN_TURNS -> beginTurn(held);
            case SEEKING -> {
                held.seek(nextFile++);
                if (nextFile == turnEnd) {
                    rereading.beginPass();
                    enter(Phase.RECALLING, 0);
                }
            }
            case RECALLING -> {
                if (nextFile < turnStart) {
                    // Most steps that lead back end in the latest files. Without those, the search would spread
                    // backwards.
                    held.recall(nextFile, turnStart - nextFile < mostFilesOfTurn, rereading);
                    nextFile++;
                } else {
                    held.endSeeking();
                    enter(Phase.EXPANDING, turnStart);
                }
            }
            case EXPANDING -> {
                held.expand(nextFile++, this::visit);
                phase = nextFile < turnEnd ? phase : Phase.WRITING;
            }
            case WRITING -> {
                if (!held.writeOffered()) {
                    endTurn();
                }
            }
        }
    }

    private void beginTurn(LayerTables held) {
        if (layerStarts.size() == 1) {
            held.offerEntries();
            phase = Phase.WRITING;
        } else {
            turnEnd = turnStart + Math.min(mostFilesOfTurn, layerStarts.topInt() - turnStart);
            enter(turnStart < forgottenEnd ? Phase.SEEKING : Phase.EXPANDING, turnStart);
        }
    }

    private void enter(Phase next, int firstFile) {
        phase = next;
        nextFile = firstFile;
    }

    private void visit(LayerTables.Opened opened) {
        visits++;
        int layer = layerStarts.size() - 2;
        for (Goal goal : opened.states().goalsMet()) {
            walks.add(new Walk(
                    goal, opened.marking(), opened.states().stateMeeting(goal), layer, layerStarts.getInt(layer)));
            wanted.remove(goal);
        }
    }

    private void endTurn() {
        phase = Phase.BETWEEN_TURNS;
        turnStart = turnEnd;
        if (turnStart == layerStarts.topInt()) {
            checkState(turnStart < log.size(), "no path leads to a goal that was met");
            layerStarts.add(log.size());
            if (layerStarts.size() - 2 > Witness.MAX_MOVES) {
                wanted.forEach(goal -> found.add(Witness.untraced(goal, Witness.Path.TOO_LONG)));
                wanted.clear();
            }
        }
    }

    private void stepBack(Walk walk, LayerTables held) {
        if (walk.layer == 0) {
            found.add(new Witness(walk.goal, walk.state.configuration(), List.copyOf(walk.backwards.reversed())));
            walks.removeFirst();
            return;
        }
        checkState(walk.files > layerStarts.getInt(walk.layer - 1), "a state has no predecessor");
        boolean stepped = held.anyIn(walk.files - 1, opened -> stepBackInto(opened, walk));
        walk.files = stepped ? layerStarts.getInt(--walk.layer) : walk.files - 1;
    }

    private boolean stepBackInto(LayerTables.Opened opened, Walk walk) {
        boolean leads = opened.states().leadsTo(walk.marking, walk.state);
        if (leads) {
            State source = opened.states().predecessorOf(walk.marking, walk.state);
            walk.backwards.add(interpreter.moveBetween(source, walk.state).orElseThrow());
            walk.marking = opened.marking();
            walk.state = source;
        }
        return leads;
    }

    @Override
    public List<Witness> witnesses() {
        return goals.stream().map(found::of).toList();
    }

    @Override
    public long visits() {
        return visits;
    }

    @Override
    public void close() {
        try (memory) {
            log.close();
        }
    }
}
