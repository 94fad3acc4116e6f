package org.reachline.semantics.warning;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * Guesses why a part of a line has stopped while the rest may go on. The line runs by itself for a while, so that all
 * that was under way can end. The instances that have then stopped firing are jammed, and their waits are followed
 * from that part to where they end.
 */
final class Jam {
    private static final int STEPS = 1_000;
    private static final int MOST_EDGES_OF_A_STATE = 64;

    /** What following the waits of an instance costs for each of its elements. */
    private static final long WORK_OF_A_TRANSITION = 400;

    private static final long WORK_OF_A_PLACE = 10;

    private final Configuration configuration;
    private final Interpreter interpreter;

    /** The transitions that fired in the second half of the run. None, if the run came to an end. */
    private final BitSet firing = new BitSet();

    private State state;

    /** Runs the line. Throws {@link NoVerdictException} if that is too much for the interpreter's budget. */
    Jam(Interpreter interpreter, State start) {
        this.interpreter = interpreter;
        configuration = interpreter.model().configurations().get(start.configuration());
        state = start;
        run();
    }

    /** Returns the waits at which those of some instances end. There are none if they go on. It pays only for the instances on the way. */
    List<Standstill> causes(Predicate<Instance> concerned, WaitGraph waits, SearchBudget budget) {
        budget.spend(waits.size());
        Obstacles obstacles =
                new Obstacles(configuration, state, interpreter.model().unit());
        Predicate<Instance> jammed = instance -> {
            budget.spend(WORK_OF_A_PLACE * instance.places().size()
                    + WORK_OF_A_TRANSITION * instance.transitions().size());
            return firing.isEmpty()
                    || (instance.transitions().stream().noneMatch(firing::get) && !obstacles.hasTimerRunning(instance));
        };
        return Standstill.of(waits.awaitedBy(concerned, jammed, obstacles), obstacles).stream()
                .filter(Standstill::cause)
                .toList();
    }

    private void run() {
        SplittableRandom random = new SplittableRandom(0);
        for (int step = 0; step < STEPS; step++) {
            List<Edge> edges = interpreter.firstSteps(
                    state,
                    index -> configuration.transitions().get(index).fallsDue(),
                    state.mostAtOnce(MOST_EDGES_OF_A_STATE));
            if (edges.isEmpty()) {
                firing.clear();
                return;
            }
            Edge edge = edges.get(random.nextInt(edges.size()));
            state = edge.target();
            if (step >= STEPS / 2) {
                fired(edge).forEach(firing::set);
            }
        }
    }

    private static List<Integer> fired(Edge edge) {
        return edge.move() instanceof Move.Fire fire ? fire.transitions() : List.of();
    }
}
