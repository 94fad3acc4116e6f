package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;
import org.reachline.states.graph.StateGraphs;
import org.reachline.states.graph.Tally;
import org.reachline.testing.PlainExplorer;

/** Explores a packed graph as an engine would, but in a random order, and keeps what a test may ask about. */
public final class GraphSearch {
    private static final int MAX_BATCH = 150;

    private final StateGraph graph;
    private final StateExpander expander;
    private final SplittableRandom random;
    private final Set<List<Long>> seen = new HashSet<>();
    private final List<long[]> pending = new ArrayList<>();
    private final Set<State> states = new HashSet<>();
    private final Map<Goal, State> goals = new HashMap<>();
    private long emitted;

    private GraphSearch(StateGraph graph, long seed) {
        this.graph = graph;
        expander = graph.newExpander();
        random = new SplittableRandom(seed);
    }

    /** Throws {@link OutgrownException} as the expander does. */
    public static GraphSearch run(Task task, StateGraph graph, long seed) {
        GraphSearch search = new GraphSearch(graph, seed);
        task.entries().forEach(entry -> search.store(graph.entry(entry)));
        while (!search.pending.isEmpty()) {
            search.expandSome();
        }
        return search;
    }

    /** Widens the encoding until it fits. */
    public static GraphSearch run(Task task, StateGraphs graphs, byte[] first) {
        byte[] encoding = first;
        while (true) {
            try {
                return run(task, graphs.open(encoding), 0);
            } catch (OutgrownException e) {
                encoding = graphs.widen(encoding, e.source());
            }
        }
    }

    public long emitted() {
        return emitted;
    }

    public List<Tally> tallies() {
        return expander.tallies();
    }

    /** Asserts that counts, transitions that never fired and goals are those of the plain interpreter. */
    public void assertAgreesWithInterpreter(Task task, String description) {
        Outcome expected = PlainExplorer.explore(task);
        List<Share> shares = new ArrayList<>();
        for (Tally tally : tallies()) {
            int transitions = task.model()
                    .configurations()
                    .get(shares.size())
                    .transitions()
                    .size();
            shares.add(tally.toShare(transitions));
        }
        assertThat(shares).as(description).isEqualTo(expected.shares());
        assertThat(states).as(description).hasSameSizeAs(seen);
        assertThat(goals.keySet())
                .as(description)
                .containsExactlyInAnyOrderElementsOf(
                        expected.witnesses().stream().map(Witness::goal).toList());
        Interpreter interpreter = new Interpreter(task.model());
        goals.forEach((goal, state) -> assertThat(
                        switch (goal.kind()) {
                            case DEADLOCK -> interpreter.isDeadlock(state);
                            case STANDSTILL -> new StandstillSearch(task.model()).isStandstill(state);
                            case TIME_LOCK -> false;
                            case INVARIANT -> interpreter.violated(state).contains(goal.index());
                            case EXIT ->
                                task.model()
                                        .switches()
                                        .get(goal.index())
                                        .guard()
                                        .holds(state.marking());
                        })
                .as("%s: %s", description, goal)
                .isTrue());
    }

    private void expandSome() {
        int words = graph.words();
        int count = 1 + random.nextInt(Math.min(pending.size(), random.nextBoolean() ? 1 : MAX_BATCH));
        long[] batch = new long[count * words];
        for (int index = 0; index < count; index++) {
            Collections.swap(pending, random.nextInt(pending.size()), pending.size() - 1);
            System.arraycopy(pending.removeLast(), 0, batch, index * words, words);
            states.add(graph.unpack(batch, index));
        }
        for (int next = 0; next < count; ) {
            StateBuffer out = new StateBuffer();
            next = expander.expand(batch, next, count, out);
            for (StateExpander.Sighting sighting : expander.sightings()) {
                assertThat(goals.put(sighting.goal(), graph.unpack(batch, sighting.index())))
                        .isNull();
            }
            for (int start = 0; start < out.length(); start += words) {
                emitted++;
                store(Arrays.copyOfRange(out.words(), start, start + words));
            }
        }
    }

    private void store(long[] state) {
        if (BitSet.valueOf(state).length() > graph.stateBits() + graph.hintBits()) {
            throw new AssertionError("an unused bit is set");
        }
        long[] identity = state.clone();
        identity[0] >>>= graph.hintBits();
        if (seen.add(Arrays.stream(identity).boxed().toList())) {
            pending.add(state);
        }
    }
}
