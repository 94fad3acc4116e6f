package org.reachline.model.task;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Move;

/**
 * The answer to one of a task's claims.
 *
 * @param value the longest time, the number of states or the bound, if the claim has one. It is negative for
 *     a time that is only known to be {@link #atLeast} so long.
 * @param trace shows why the claim fails, or leads to a counted state; otherwise null
 */
public record Verdict(
        boolean holds, @Nullable BigInteger value, @Nullable Trace trace) {
    /** Stands for a claim that could not be judged. One that fails has a trace, even if that is left out. */
    public static final Verdict UNDECIDED = new Verdict(false, null, null);

    /**
     * A path from the task's entry.
     *
     * @param loop the index of the move whose source the last move leads back to, or {@link #NO_LOOP}
     */
    public record Trace(List<Move> moves, int loop, Witness.Path path) {
        public static final int NO_LOOP = -1;

        public static Trace leftOut(Witness.Path why) {
            return new Trace(List.of(), NO_LOOP, why);
        }
    }

    /** Returns the value for a time that is too long to measure. It may be multiplied by a unit, as any other. */
    public static BigInteger atLeast(long time) {
        return BigInteger.valueOf(time).negate();
    }

    /** Returns the value, unless that is not known exactly. */
    public @Nullable BigInteger exactValue() {
        return value == null || value.signum() < 0 ? null : value;
    }

    /** Whether it has a trace that a longer search may yet find. */
    public boolean lacksTrace() {
        return trace != null && trace.path() == Witness.Path.NOT_FOUND;
    }

    /** Returns the same verdict without its trace's moves, which are too many to keep. */
    public Verdict withoutMoves() {
        return new Verdict(
                holds,
                value,
                Trace.leftOut(Witness.Path.lackingRoom(requireNonNull(trace).moves())));
    }

    /** Returns the same verdict with its trace's moves in other terms. */
    public Verdict mapMoves(UnaryOperator<List<Move>> mapping) {
        return trace == null
                ? this
                : new Verdict(holds, value, new Trace(mapping.apply(trace.moves()), trace.loop(), trace.path()));
    }
}
