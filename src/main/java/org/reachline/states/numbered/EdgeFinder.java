package org.reachline.states.numbered;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.StepVisitor;
import org.reachline.semantics.step.Stepper;
import org.reachline.semantics.step.Switcher;

/**
 * Finds the edges of one configuration's states, a block at a time. Their order depends only on the block. One thread uses it.
 *
 * <p>Mostly the steps that a transition starts do not depend on the clocks, and are found once for the marking. Each state then only
 * decides after which waits they come.
 */
final class EdgeFinder {
    /** The known steps are forgotten at this size, since a net can have billions. */
    private static final long MOST_KNOWN_BYTES = 8 << 20;

    /** A transition that starts more steps has them found anew for each state. */
    private static final int MOST_STEPS_OF_A_STARTER = 64;

    private static final int EDGES_PER_POLL = 1 << 12;

    private final NumberedGraph graph;
    private final int configuration;
    private final IndexedNet net;
    private final Stepper stepper;
    private final MemberRanker ranker;
    private final NumberedStates states;

    /** Shares the block's tokens. */
    private final State single;

    private final NumberedEdges edges;
    private final StartWindows windows;
    private final Map<IntList, MoveTarget> known = new HashMap<>();
    private final Map<Integer, MoveTarget> switches = new HashMap<>();
    private final @Nullable Starter[] starters;
    private final IntArrayList enabled = new IntArrayList();
    private final IntArrayList openSwitches = new IntArrayList();
    private final StepVisitor onStep = this::visitStep;
    private final GraphVisitor visitor;
    private long knownBytes;
    private long visit;
    private boolean urgent;
    private boolean byStarters;
    private int source;
    private boolean announced;
    private int unpolledEdges;

    /** A spontaneous transition, and the steps that it starts in the present marking. */
    private final class Starter {
        final int[] alone;
        final boolean startsNothingElse;
        final boolean ignoresClocks;
        final List<MoveTarget> steps = new ArrayList<>();

        Starter(int transition) {
            alone = new int[] {transition};
            startsNothingElse = net.startsNothingElse(transition);
            ignoresClocks = net.cascade(transition).stream()
                    .allMatch(forced -> forced == transition || net.timedTakes(forced).length == 0);
        }

        /** Returns whether it has listed them. */
        boolean listSteps() {
            if (startsNothingElse && !steps.isEmpty()) {
                return true;
            }
            steps.clear();
            if (ignoresClocks) {
                stepper.visitStepsOf(
                        alone,
                        single,
                        (_, transitions, count) ->
                                steps.add(targetOf(transitions, count)) && steps.size() <= MOST_STEPS_OF_A_STARTER);
            }
            return ignoresClocks && steps.size() <= MOST_STEPS_OF_A_STARTER;
        }
    }

    /** The caller fills the block between calls. */
    EdgeFinder(NumberedGraph graph, NumberedStates states, GraphVisitor visitor) {
        this.graph = graph;
        this.states = states;
        this.visitor = visitor;
        configuration = states.configuration();
        single = new State(configuration, states.tokens, new long[states.tokens.length]);
        edges = new NumberedEdges(states);
        net = graph.nets.get(configuration);
        stepper = new Stepper(net);
        windows = new StartWindows(net, states);
        ranker = new MemberRanker(graph.sets);
        starters = new Starter[net.transitionCount()];
    }

    /** Takes note that the block has another marking. */
    void beginMarking() {
        visit++;
        urgent = graph.nets.isUrgent(configuration, states.tokens);
        byStarters = !net.concurrent();
        enabled.clear();
        for (int transition : net.spontaneous()) {
            if (byStarters && net.isEnabled(transition, states.tokens)) {
                enabled.add(transition);
                byStarters = starter(transition).listSteps();
            }
        }
        openSwitches.clear();
        for (int index : graph.nets.switchesFrom(configuration)) {
            if (graph.nets.switchAt(index).guard().holds(states.tokens)) {
                openSwitches.add(index);
            }
        }
    }

    /** Visits the block's states, and their edges. */
    void visitStates() {
        announced = false;
        if (byStarters) {
            windows.find(enabled, urgent);
            for (int index = 0; index < enabled.size(); index++) {
                visitStarts(starter(enabled.getInt(index)).steps, windows.openings[index], windows.closings[index]);
            }
        } else {
            for (source = 0; source < states.size; source++) {
                windows.horizons[source] = stepper.visitSteps(states.withClocksOf(source, single), urgent, onStep);
            }
        }
        for (int open = 0; open < openSwitches.size(); open++) {
            visitSwitch(openSwitches.getInt(open));
        }
        if (!announced) {
            visitor.states(states, false);
        }
    }

    private void visitStarts(List<MoveTarget> steps, long[] openings, long[] closings) {
        long[] lastWaits = windows.lastWaits;
        for (int state = 0, size = states.size; state < size; state++) {
            addEdges(steps, state, openings[state], Math.min(closings[state], lastWaits[state]));
        }
        visitEdges(steps);
    }

    private boolean visitStep(long wait, int[] transitions, int count) {
        List<MoveTarget> step = List.of(targetOf(transitions, count));
        addEdges(step, source, wait, wait);
        visitEdges(step);
        return true;
    }

    private void visitSwitch(int index) {
        List<MoveTarget> move =
                List.of(switches.computeIfAbsent(index, _ -> MoveTarget.ofSwitch(graph, graph.nets.switchAt(index))));
        Switcher switcher = graph.nets.switcher(index);
        for (int state = 0; state < states.size; state++) {
            addEdges(move, state, 0, switcher.lastWait(states.withClocksOf(state, single), windows.horizons[state]));
        }
        visitEdges(move);
    }

    private void addEdges(List<MoveTarget> moves, int state, long firstWait, long lastWait) {
        for (long wait = firstWait; wait <= lastWait; wait++) {
            edges.sources[edges.size] = state;
            edges.waits[edges.size] = wait;
            if (++edges.size == NumberedEdges.CAPACITY) {
                visitEdges(moves);
            }
        }
    }

    /** Shows the sources and waits that have been added, once for each move. */
    private void visitEdges(List<MoveTarget> moves) {
        for (int index = 0; edges.size > 0 && index < moves.size(); index++) {
            if (!announced) {
                announced = true;
                visitor.states(states, true);
            }
            unpolledEdges += edges.size;
            if (unpolledEdges >= EDGES_PER_POLL) {
                unpolledEdges = 0;
                Interruption.poll();
            }
            MoveTarget move = moves.get(index);
            move.findTargets(visit, edges, ranker);
            visitor.edges(move.action, edges);
        }
        edges.size = 0;
    }

    private Starter starter(int transition) {
        Starter starter = starters[transition];
        if (starter == null) {
            starter = new Starter(transition);
            starters[transition] = starter;
        }
        return starter;
    }

    private MoveTarget targetOf(int[] transitions, int count) {
        MoveTarget target = known.get(IntArrayList.wrap(transitions, count));
        if (target == null) {
            if (knownBytes > MOST_KNOWN_BYTES) {
                known.clear();
                knownBytes = 0;
            }
            int[] own = Arrays.copyOf(transitions, count);
            target = MoveTarget.ofStep(graph, configuration, own);
            known.put(IntArrayList.wrap(own), target);
            knownBytes += target.bytes();
        }
        return target;
    }
}
