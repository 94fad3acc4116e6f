package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.List;
import java.util.function.BiPredicate;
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
 */
final class PathPass extends SomePathPass {

    private final SetGraph graph;

    private final IntUnaryOperator goal;
    private final MoveFilter filter;

    private final PathLog log;
    private final State start;
    private final int startMarking;
    private final StateSets source;
    private final Moves moves;
    private boolean reached;

    /** The idle turn that the walk repeats until it is in the news of the log's present entry, or no moves. */
    private int[] turn = {};

    private int nextStep;

    PathPass(Ground ground, State start, StateColumn through, IntUnaryOperator goal, MoveFilter filter) {
        super(ground, through, goal, filter, true);
        this.filter = filter;

        this.goal = goal;
        graph = ground.graph();

        log = new PathLog(columns);
        source = graph.newSources(1);
        moves = ground.moves();
        this.start = start;
        startMarking = markings.own.numberOf(start);
    }

    /** Returns the start once it has a path, and else no state. */
    List<State> reached() {
        return reached ? List.of(start) : List.of();
    }

    /** In the log, the target of skipped states is the complement of their turn's index. */
    @Override
    int skipScans(int marking, int states) {
        List<int[]> turns = idleScans.turnsOf(marking);
        int all = states;
        for (int index = 0; index < turns.size(); index++) {
            int earlier = idleScans.leadingInto(marking, turns.get(index), states, through::get);
            int skipped = clockSets.intern(clockSets.intersection(earlier, left.get(marking)));
            if (skipped != EMPTY) {
                log.add(marking, skipped, ~index, states);
                all = clockSets.union(all, skipped);
            }
        }
        return all;
    }

    @Override
    int accept(int marking, int states) {
        reached |= marking == startMarking && graph.contains(states, start);
        super.accept(marking, states);
        return states;
    }

    @Override
    void follow(int from, int effect, int target, int news) {
        int states = clockSets.intern(sources(from, left.get(from), effect, news));
        if (states != EMPTY) {
            log.add(from, states, target, news);
            offer(from, states);
        }
    }

    /** Returns the state that follows one of an own marking on its path, unless it is in the goal. */
    @Nullable
    State next(int marking, State state) {
        if (goal.applyAsInt(marking) != EMPTY && graph.contains(goal.applyAsInt(marking), state)) {
            return null;
        }
        while (turn.length == 0 || (nextStep == 0 && graph.contains(log.news(), state))) {
            do {
                log.goBack();
            } while (log.source() != marking || !graph.contains(log.states(), state));
            if (log.target() >= 0) {
                turn = new int[0];
                return successor(
                        marking,
                        state,
                        log.target(),
                        log.news(),
                        (step, effect) -> labels.takes(filter, state.configuration(), step, effect));
            }
            turn = idleScans.turnsOf(marking).get(~log.target());
        }
        LinkLists leaving = markings.leaving();
        int move = turn[nextStep];
        nextStep = (nextStep + 1) % turn.length;
        return successor(
                marking,
                state,
                leaving.end(move),
                markings.all(leaving.end(move)),
                (step, effect) -> labels.labelOf(state.configuration(), step, effect) == leaving.label(move));
    }

    /** Returns a state of a target's set to which a wanted step and effect lead. */
    private State successor(int marking, State state, int to, int targets, BiPredicate<Integer, Integer> isWanted) {
        int[] target = new int[source.words];
        markings.spell(to, target);
        source.size = 0;
        source.add(markings.own.cells(), marking * source.words, graph.only(markings.all(marking), state));
        graph.findMoves(source, moves);
        moves.retainTarget(source, target);
        graph.findImages(source, moves);
        for (int move = 0; move < moves.size; move++) {
            int common = preimages.common(moves.images[move], targets);
            if (common != EMPTY && isWanted.test(moves.step(move), MovePreimages.effectOf(moves, move))) {
                source.size = 0;
                source.add(target, 0, common);
                return graph.pick(source, 0, common, _ -> true);
            }
        }
        throw new IllegalStateException("a state has no edge that its preimage had");
    }

    @Override
    void free() {
        super.free();
        log.free();
    }
}
