package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.property.MoveFilter;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/**
 * Searches back from a goal until it meets the start, and then follows its own steps forwards.
 *
 * <p>It logs why states became pending: they have an edge into some news of a target. Those were pending earlier, also if
 * another owner has them, so a walk from any logged state ends at the goal, and reads each owner's log once, from its end.
 *
 * <p>When memory is short, it forgets the older half of the log. A walk then ends early, but after at least one step, at a state that the
 * search met sooner than the start. Another pass goes on from there.
 */
final class PathPass extends SomePathPass {
    private static final int SOURCE = 0;
    private static final int STATES = 1;
    private static final int TARGET = 2;
    private static final int NEWS = 3;
    private static final int ENTRY_INTS = 4;

    /** Memory is short once the room that is left is less than this part of what the owner holds. */
    private static final int HELD_PER_ROOM = 3;

    /** To forget part of a shorter log frees too little to be worth another pass. */
    private static final int LEAST_INTS_TO_FORGET = 1_024 * ENTRY_INTS;

    private final SetGraph graph;

    private final IntUnaryOperator goal;
    private final MoveFilter filter;

    private final IntColumn log;
    private final State start;
    private final int startMarking;
    private final StateSets source;
    private final Moves moves;
    private boolean reached;

    /** The most that the owner has held at a time when it forgot. */
    private long mostHeldBytes;

    PathPass(Ground ground, State start, StateColumn through, IntUnaryOperator goal, MoveFilter filter) {
        super(ground, through, goal, filter, true);
        this.filter = filter;

        this.goal = goal;
        graph = ground.graph();

        log = new IntColumn(memory);
        source = graph.newSources(1);
        moves = ground.moves();
        this.start = start;
        startMarking = markings.own.numberOf(start);
    }

    /** Returns the start once it has a path, and else no state. */
    List<State> reached() {
        return reached ? List.of(start) : List.of();
    }

    @Override
    int accept(int marking, int states) {
        reached |= marking == startMarking && graph.contains(states, start);
        super.accept(marking, states);
        return states;
    }

    @Override
    void follow(int from, int effect, int target, int news) {
        int states = diagrams.intern(sources(from, left[from], effect, news));
        if (states != EMPTY) {
            if (needsRoom()) {
                forgetOlderHalf();
            }
            log.add(from);
            log.add(states);
            log.add(target);
            log.add(news);
            offer(from, states);
        }
    }

    /** Whether memory is short, and the log is full or the sets that it keeps alive may have taken more. */
    private boolean needsRoom() {
        return log.size >= LEAST_INTS_TO_FORGET
                && (log.size + ENTRY_INTS > log.cells.length || memory.heldBytes() > mostHeldBytes)
                && memory.roomBytes() < Math.max(memory.heldBytes() / HELD_PER_ROOM, 2L * log.size * Integer.BYTES);
    }

    private void forgetOlderHalf() {
        mostHeldBytes = Math.max(mostHeldBytes, memory.heldBytes());
        int kept = 0;
        for (int entry = 0; entry < log.size; entry += ENTRY_INTS) {
            if (entry >= log.size / 2 || (kept == 0 && explains(entry, startMarking, start))) {
                System.arraycopy(log.cells, entry, log.cells, kept, ENTRY_INTS);
                kept += ENTRY_INTS;
            }
        }
        log.size = kept;
    }

    private boolean explains(int entry, int marking, State state) {
        return log.cells[entry + SOURCE] == marking && graph.contains(log.cells[entry + STATES], state);
    }

    /** Returns the state that follows one of an own marking on its path, unless it is in the goal or its step is forgotten. */
    @Nullable
    State next(int marking, State state) {
        if (goal.applyAsInt(marking) != EMPTY && graph.contains(goal.applyAsInt(marking), state)) {
            return null;
        }
        do {
            if (log.size == 0) {
                return null;
            }
            log.size -= ENTRY_INTS;
        } while (!explains(log.size, marking, state));
        int[] target = new int[source.words];
        markings.spell(log.cells[log.size + TARGET], target);
        source.size = 0;
        source.add(markings.own.cells, marking * source.words, graph.only(markings.all(marking), state));
        graph.findMoves(source, moves);
        moves.retainTarget(source, target);
        graph.findImages(source, moves);
        for (int move = 0; move < moves.size; move++) {
            int common = preimages.common(moves.images[move], log.cells[log.size + NEWS]);
            if (common != EMPTY
                    && labels.takes(
                            filter, state.configuration(), moves.step(move), MovePreimages.effectOf(moves, move))) {
                source.size = 0;
                source.add(target, 0, common);
                return graph.pick(source, 0, common, _ -> true);
            }
        }
        throw new IllegalStateException("a state has no edge that its preimage had");
    }

    @Override
    public void update(IntUnaryOperator keep) {
        super.update(keep);
        for (int entry = 0; entry < log.size; entry += ENTRY_INTS) {
            log.cells[entry + STATES] = keep.applyAsInt(log.cells[entry + STATES]);
            log.cells[entry + NEWS] = keep.applyAsInt(log.cells[entry + NEWS]);
        }
    }

    @Override
    void free() {
        super.free();
        log.free();
    }
}
