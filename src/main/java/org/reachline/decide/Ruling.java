package org.reachline.decide;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/** What is known of a question that is no longer open. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Ruling {
    /**
     * It holds in every run.
     *
     * @param provedBy says how, in a few words for the user, such as "the station alone"
     * @param atMost no wait of a {@code leads to} is longer, and no sum of a {@code bound} larger; null if there is no such bound
     * @param atLeast no wait of a {@code leads to} with {@code after} is shorter; null for any other question
     */
    record Passed(
            String provedBy,
            @Nullable Long atMost,
            @Nullable Long atLeast) implements Ruling {
        public Passed(String provedBy) {
            this(provedBy, null, null);
        }
    }

    /**
     * A real run shows that it does not hold.
     *
     * @param foundBy says how, in a few words for the user, such as "a random walk"
     * @param moves lead from the model's initial state to the fault
     * @param loop the index of the move whose source the last move leads back to, or {@link Verdict.Trace#NO_LOOP}
     * @param endsIn the configuration in which a trace that is left out ends, if that is known
     */
    record Failed(
            String foundBy,
            List<Move> moves,
            int loop,
            boolean traceLeftOut,
            @Nullable Integer endsIn) implements Ruling {
        public Failed {
            moves = List.copyOf(moves);
        }

        public Failed(String foundBy, List<Move> moves, int loop) {
            this(foundBy, moves, loop, false, null);
        }

        public Failed(String foundBy, List<Move> moves) {
            this(foundBy, moves, Verdict.Trace.NO_LOOP);
        }

        /** Stands for a failure that a count has found, or that another board has replayed. */
        public static Failed withoutTrace(String foundBy, @Nullable Integer endsIn) {
            return new Failed(foundBy, List.of(), Verdict.Trace.NO_LOOP, true, endsIn);
        }

        /** Returns the number of its moves, or more than any trace has if that is left out. */
        public int length() {
            return traceLeftOut ? Integer.MAX_VALUE : moves.size();
        }

        /** Returns the configuration in which the run ends, if that is known. */
        public @Nullable Integer end(Model model) {
            if (traceLeftOut) {
                return endsIn;
            }
            int end = model.initial();
            for (Move move : moves) {
                if (move instanceof Move.Reconfigure change) {
                    end = model.switches().get(change.switchIndex()).target();
                }
            }
            return end;
        }

        public Witness.Path path() {
            return traceLeftOut ? Witness.Path.NOT_FOUND : Witness.Path.WHOLE;
        }

        public Verdict.Trace trace(Model model) {
            return traceLeftOut
                    ? Verdict.Trace.leftOut(path())
                    : new Verdict.Trace(model.initial(), moves, loop, path());
        }
    }

    /** A real run has entered the configuration, or has met the trigger. That is no fault, and needs no trace. */
    record Seen() implements Ruling {}
}
