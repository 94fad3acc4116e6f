package org.reachline.model.task;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.Move;

/**
 * The answer to one of a task's claims.
 *
 * @param value the longest time, the number of states or the bound, if the claim has one. It is negative for
 *     a time that is only known to be {@link #atLeast} so long.
 * @param least the shortest time, if the claim asks for it and the response can come
 * @param vacuous whether it holds only because its premise or its trigger never does
 * @param trace shows why the claim fails, or leads to a counted state; otherwise null
 */
public record Verdict(
        boolean holds,
        @Nullable BigInteger value,
        @Nullable BigInteger least,
        boolean vacuous,
        @Nullable Trace trace) {
    /** Stands for a claim that could not be judged. One that fails has a trace, even if that is left out. */
    public static final Verdict UNDECIDED = new Verdict(false, null, null);

    public Verdict(boolean holds, @Nullable BigInteger value, @Nullable BigInteger least, @Nullable Trace trace) {
        this(holds, value, least, false, trace);
    }

    public Verdict(boolean holds, @Nullable BigInteger value, @Nullable Trace trace) {
        this(holds, value, null, trace);
    }

    /**
     * A path from one of the task's entries.
     *
     * @param entry the configuration that it starts in, or {@link Witness#UNKNOWN_ENTRY} if it is left out
     * @param loop the index of the move whose source the last move leads back to, or {@link #NO_LOOP}
     */
    public record Trace(int entry, List<Move> moves, int loop, Witness.Path path) {
        public static final int NO_LOOP = -1;

        public static Trace leftOut(Witness.Path why) {
            return new Trace(Witness.UNKNOWN_ENTRY, List.of(), NO_LOOP, why);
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

    /** Returns the verdict on a {@code leads to} as it is if only times below some length are measured, in the model's own unit. */
    public Verdict withTimesBelow(long length) {
        BigInteger tooLong = BigInteger.valueOf(length);
        return new Verdict(
                holds,
                value != null && value.abs().compareTo(tooLong) >= 0 ? atLeast(length) : value,
                least != null && least.compareTo(tooLong) >= 0 ? null : least,
                vacuous,
                trace);
    }

    /** Whether it has a trace that a longer search may yet find. */
    public boolean lacksTrace() {
        return trace != null && trace.path() == Witness.Path.NOT_FOUND;
    }

    /** Returns the same verdict without its trace's moves, which are too many to keep. */
    public Verdict withoutMoves() {
        return withTrace(
                Trace.leftOut(Witness.Path.lackingRoom(requireNonNull(trace).moves())));
    }

    public Verdict withTrace(@Nullable Trace other) {
        return new Verdict(holds, value, least, vacuous, other);
    }

    /**
     * Turns the verdict on a {@code leads to} with some limit into that on the same with other bounds. Returns nothing if that
     * needs a trace which this one lacks.
     */
    public Optional<Verdict> underOtherBounds(long ownLimit, Claim.LeadsTo other) {
        BigInteger time = exactValue();
        if (time == null) {
            // Without fairness, a wait that has no longest time fails whatever the bounds.
            return value == null && !holds && !other.scope().hasFairness() ? Optional.of(this) : Optional.empty();
        }
        if (time.compareTo(BigInteger.valueOf(other.limit())) > 0) {
            return time.compareTo(BigInteger.valueOf(ownLimit)) > 0 ? Optional.of(this) : Optional.empty();
        }
        return least == null || least.compareTo(BigInteger.valueOf(other.least())) >= 0
                ? Optional.of(new Verdict(true, value, least, vacuous, null))
                : Optional.empty();
    }

    public Verdict asVacuous() {
        return new Verdict(holds, value, least, true, trace);
    }

    /** Returns the same verdict with its trace in other terms. {@code moves} gets the old entry, and the old moves. */
    public Verdict mapTrace(IntUnaryOperator entries, BiFunction<Integer, List<Move>, List<Move>> moves) {
        return trace == null || trace.entry() == Witness.UNKNOWN_ENTRY
                ? this
                : withTrace(new Trace(
                        entries.applyAsInt(trace.entry()),
                        moves.apply(trace.entry(), trace.moves()),
                        trace.loop(),
                        trace.path()));
    }
}
