package org.reachline.check.plan;

import static com.google.common.base.Preconditions.checkState;

import java.util.List;
import org.reachline.decide.Witnesses;
import org.reachline.model.Claim;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.property.TraceCheck;
import org.reachline.semantics.interpreter.Interpreter;

/** Replays the paths of a task's outcome, before the planner relies on it. */
final class PathCheck {
    private PathCheck() {}

    /**
     * Throws {@link IllegalStateException} if one does not hold. Of a path to a time lock or another built-in fault of a claim,
     * only the moves are checked: the job confirms its end, and keeps the verdict if that is too hard for the interpreter.
     */
    static void verify(Task task, Outcome outcome) {
        Interpreter interpreter = new Interpreter(task.model());
        Witnesses witnesses = new Witnesses(task.model(), interpreter);
        for (Witness witness : outcome.witnesses()) {
            if (witness.goal().kind() != Goal.Kind.TIME_LOCK) {
                witnesses.verify(witness);
            } else if (!witness.traceLeftOut()) {
                requireEdges(interpreter, State.declared(task.model(), witness.entry()), witness.moves());
            }
        }
        for (int index = 0; index < outcome.verdicts().size(); index++) {
            Verdict.Trace trace = outcome.verdicts().get(index).trace();
            if (trace != null && trace.path() == Witness.Path.WHOLE) {
                verify(interpreter, task.claims().get(index), trace);
            }
        }
    }

    /** Does the same for the verdict on one claim, which has a whole trace or none. */
    static void verify(Task task, int claim, Verdict verdict) {
        if (verdict.trace() != null) {
            verify(new Interpreter(task.model()), task.claims().get(claim), verdict.trace());
        }
    }

    private static void verify(Interpreter interpreter, Claim claim, Verdict.Trace trace) {
        if (claim instanceof Claim.Free) {
            requireEdges(interpreter, State.declared(interpreter.model(), trace.entry()), trace.moves());
        } else {
            String fault = new TraceCheck(interpreter, claim, trace).fault(0);
            checkState(fault == null, "the trace of a property does not replay: %s", fault);
        }
    }

    private static void requireEdges(Interpreter interpreter, State start, List<Move> moves) {
        checkState(interpreter.replay(start, moves).complete(), "a path does not replay");
    }
}
