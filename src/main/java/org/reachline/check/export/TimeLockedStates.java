package org.reachline.check.export;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.LongPredicate;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.store.ScratchFile;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.TimeLockSearch;
import org.reachline.states.numbered.EdgeAction;
import org.reachline.states.numbered.GraphVisitor;
import org.reachline.states.numbered.GraphWalker;
import org.reachline.states.numbered.IdRange;
import org.reachline.states.numbered.NumberedEdges;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.states.numbered.NumberedStates;

/**
 * Finds all time locks of a graph. One walk notes the steps that leave frozen states, and one search follows them backwards from the states that
 * are not frozen. What it does not reach is locked. Its tables lie in temporary files.
 */
final class TimeLockedStates implements GraphVisitor {
    private static final int BUFFERED_WORDS = 1 << 15;
    private static final long NONE = 0;
    private static final long END = -1;

    private final TimeLockSearch rules;

    /** Two words for each step: its source, and the number of the previous step with its target. Steps count from 1. */
    private final ScratchFile steps;

    private final LongArrayList buffered = new LongArrayList();

    /** For each state, the number of the last step into it. */
    private final MemorySegment lastSteps;

    /** For each state that the search has reached, the next on its stack. Ids are stored plus 1. */
    private final MemorySegment reached;

    private long top = END;
    private long stepCount;
    private boolean frozen;

    private TimeLockedStates(NumberedGraph graph, ScratchFile steps) {
        this.steps = steps;
        rules = new TimeLockSearch(graph.model(), new Interpreter(graph.model()), new SearchBudget(Long.MAX_VALUE));
        lastSteps = graph.newWordForEachState();
        reached = graph.newWordForEachState();
    }

    /** Returns a thread-safe test of ids, which works until the graph is closed. */
    static LongPredicate in(NumberedGraph graph) {
        try (ScratchFile steps = graph.newScratchFile();
                Arena arena = Arena.ofConfined()) {
            TimeLockedStates search = new TimeLockedStates(graph, steps);
            new GraphWalker(graph, search).walk(new IdRange(0, graph.states()));
            search.flush();
            search.goBackwards(steps.map(arena));
            return search::isUnreached;
        }
    }

    @Override
    public int mostStates() {
        return 1;
    }

    @Override
    public void states(NumberedStates block, boolean anyEdges) {
        Interruption.poll();
        frozen = rules.isFrozen(block.state(0));
        if (!frozen) {
            reach(block.firstId());
        }
    }

    @Override
    public void edges(EdgeAction action, NumberedEdges block) {
        if (!frozen || action.switchName() != null) {
            return;
        }
        for (int edge = 0; edge < block.size(); edge++) {
            buffered.add(block.source(edge));
            buffered.add(lastSteps.getAtIndex(JAVA_LONG, block.target(edge)));
            lastSteps.setAtIndex(JAVA_LONG, block.target(edge), ++stepCount);
        }
        if (buffered.size() >= BUFFERED_WORDS) {
            flush();
        }
    }

    private void flush() {
        steps.append(buffered);
        buffered.clear();
    }

    private void goBackwards(MemorySegment noted) {
        while (top != END) {
            Interruption.poll();
            long state = top - 1;
            top = reached.getAtIndex(JAVA_LONG, state);
            for (long step = lastSteps.getAtIndex(JAVA_LONG, state);
                    step != NONE;
                    step = noted.getAtIndex(JAVA_LONG, 2 * step - 1)) {
                reach(noted.getAtIndex(JAVA_LONG, 2 * step - 2));
            }
        }
    }

    private void reach(long state) {
        if (isUnreached(state)) {
            reached.setAtIndex(JAVA_LONG, state, top);
            top = state + 1;
        }
    }

    private boolean isUnreached(long state) {
        return reached.getAtIndex(JAVA_LONG, state) == NONE;
    }
}
