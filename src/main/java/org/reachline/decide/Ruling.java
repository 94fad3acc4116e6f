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
     */
    record Failed(String foundBy, List<Move> moves, int loop) implements Ruling {
        public Failed {
            moves = List.copyOf(moves);
        }

        public Failed(String foundBy, List<Move> moves) {
            this(foundBy, moves, Verdict.Trace.NO_LOOP);
        }

        public Verdict.Trace trace(Model model) {
            return new Verdict.Trace(model.initial(), moves, loop, Witness.Path.WHOLE);
        }
    }

    /** A real run has entered the configuration, or has met the trigger. That is no fault, and needs no trace. */
    record Seen() implements Ruling {}
}
