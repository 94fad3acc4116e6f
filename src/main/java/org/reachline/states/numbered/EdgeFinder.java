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

/**
 * Finds the edges of one configuration's states, a marking at a time. Their order depends only on the state. One thread uses it.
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
    private final State state;
    private final long[] key;
    private final Map<IntList, MoveTarget> known = new HashMap<>();
    private final Map<Integer, MoveTarget> switches = new HashMap<>();
    private final @Nullable Starter[] starters;
    private final IntArrayList enabled = new IntArrayList();
    private final IntArrayList openSwitches = new IntArrayList();
    private final StepVisitor onStep = this::visitStep;
    private final Stepper.StartVisitor onStart = this::visitStart;
    private final GraphVisitor visitor;
    private long knownBytes;
    private long visit;
    private boolean urgent;
    private boolean byStarters;
    private long id;
    private boolean announced;
    private int edges;

    /** A spontaneous transition, and the steps that it starts in the present marking. */
    private final class Starter {
        final int[] alone;
        final boolean ignoresClocks;
        final List<MoveTarget> steps = new ArrayList<>();

        Starter(int transition) {
            alone = new int[] {transition};
            ignoresClocks = net.cascade(transition).stream()
                    .allMatch(forced -> forced == transition || net.timedTakes(forced).length == 0);
        }

        /** Returns whether it has listed them. */
        boolean listSteps() {
            if (net.startsNothingElse(alone[0]) && !steps.isEmpty()) {
                return true;
            }
            steps.clear();
            if (ignoresClocks) {
                stepper.visitStepsOf(
                        alone,
                        state,
                        (_, transitions, count) ->
                                steps.add(targetOf(transitions, count)) && steps.size() <= MOST_STEPS_OF_A_STARTER);
            }
            return ignoresClocks && steps.size() <= MOST_STEPS_OF_A_STARTER;
        }
    }

    /** The arrays of {@code state}, and its marking's {@code key}, are the caller's to change between calls. */
    EdgeFinder(NumberedGraph graph, State state, long[] key, GraphVisitor visitor) {
        this.graph = graph;
        this.state = state;
        this.key = key;
        this.visitor = visitor;
        configuration = state.configuration();
        net = graph.nets.get(configuration);
        stepper = new Stepper(net);
        ranker = new MemberRanker(graph.sets);
        starters = new Starter[net.transitionCount()];
    }

    /** Takes note that the state has another marking. */
    void beginMarking() {
        visit++;
        urgent = graph.nets.isUrgent(configuration, state.marking());
        byStarters = !net.concurrent();
        enabled.clear();
        for (int transition : net.spontaneous()) {
            if (byStarters && net.isEnabled(transition, state.marking())) {
                enabled.add(transition);
                byStarters = starter(transition).listSteps();
            }
        }
        openSwitches.clear();
        for (int index : graph.nets.switchesFrom(configuration)) {
            if (graph.nets.switchAt(index).guard().holds(state.marking())) {
                openSwitches.add(index);
            }
        }
    }

    /** Visits the state, which has an id, and its edges. */
    void visitState(long stateId) {
        id = stateId;
        announced = false;
        long horizon = byStarters
                ? stepper.visitStarts(state, urgent, enabled.elements(), enabled.size(), onStart)
                : stepper.visitSteps(state, urgent, onStep);
        for (int open = 0; open < openSwitches.size(); open++) {
            int index = openSwitches.getInt(open);
            MoveTarget target =
                    switches.computeIfAbsent(index, change -> MoveTarget.ofSwitch(graph, graph.nets.switchAt(change)));
            visitEdges(target, 0, graph.nets.switcher(index).lastWait(state, horizon));
        }
        if (!announced) {
            visitor.state(id, state.clocks(), false);
        }
    }

    private void visitStart(int transition, long firstWait, long lastWait) {
        List<MoveTarget> steps = starter(transition).steps;
        for (int index = 0; index < steps.size(); index++) {
            visitEdges(steps.get(index), firstWait, lastWait);
        }
    }

    private boolean visitStep(long wait, int[] transitions, int count) {
        visitEdges(targetOf(transitions, count), wait, wait);
        return true;
    }

    private void visitEdges(MoveTarget target, long firstWait, long lastWait) {
        if (!announced) {
            announced = true;
            visitor.state(id, state.clocks(), true);
        }
        for (long wait = firstWait; wait <= lastWait; wait++) {
            if (++edges % EDGES_PER_POLL == 0) {
                Interruption.poll();
            }
            visitor.edge(wait, target.action, target.idAfter(visit, key, state.clocks(), wait, ranker));
        }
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
