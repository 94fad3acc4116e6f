package org.reachline.explore.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Slice;
import org.reachline.graph.StateGraph;
import org.reachline.interpreter.Interpreter;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.task.Goal;
import org.reachline.task.Witness;

/**
 * Rebuilds a path to each found state, by asking the keepers of its ancestors in turn. Used by the coordinator's
 * thread.
 */
final class Tracer {
    private final Ledger ledger;
    private final int epoch;
    private final Consumer<Message> workers;
    private final Map<Goal, List<long[]>> backwardPaths = new LinkedHashMap<>();
    private int unfinished;
    private long replies;

    Tracer(Ledger ledger, int epoch, List<Note.Found> findings, Consumer<Message> workers) {
        this.ledger = ledger;
        this.epoch = epoch;
        this.workers = workers;
        for (Note.Found found : findings) {
            backwardPaths.put(found.goal(), new ArrayList<>());
            unfinished++;
            ask(found.goal(), found.state(), new long[0]);
        }
    }

    boolean finished() {
        return unfinished == 0;
    }

    long replies() {
        return replies;
    }

    void accept(Message.Walked walked) {
        if (walked.epoch() != epoch) {
            return;
        }
        replies++;
        requireNonNull(backwardPaths.get(walked.goal())).addAll(walked.states());
        if (walked.next().equals(Slice.ENTRY)) {
            unfinished--;
        } else {
            ask(walked.goal(), walked.next(), walked.states().getLast());
        }
    }

    private void ask(Goal goal, Slice from, long[] successor) {
        workers.accept(new Message.Walk(epoch, ledger.keeperOf(from.segment()), goal, from, successor));
    }

    /** Labels each path's edges with the plain interpreter. */
    List<Witness> witnesses(Model model, StateGraph graph) {
        List<Witness> witnesses = new ArrayList<>();
        Interpreter interpreter = new Interpreter(model);
        backwardPaths.forEach((goal, backward) -> {
            State state = graph.unpack(backward.getLast(), 0);
            int entry = state.configuration();
            List<Move> moves = new ArrayList<>();
            for (long[] packed : backward.reversed().subList(1, backward.size())) {
                State next = graph.unpack(packed, 0);
                moves.add(interpreter
                        .moveBetween(state, next)
                        .orElseThrow(() -> new IllegalStateException("a traced step is no edge")));
                state = next;
            }
            witnesses.add(new Witness(goal, entry, moves));
        });
        return witnesses;
    }
}
