package org.reachline.proof.bottom;

import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;

/** Counts the work and the memory of one line's proofs, and throws {@link NoVerdictException} beyond the budget of either. Not thread-safe. */
public final class SolverMeter {
    static final int BYTES_PER_CLAUSE = 64;

    private static final long BYTES_AT_ONCE = 1 << 16;

    private final MemoryAccount memory;
    private final long mostWork;
    private long work;
    private long keptBytes;
    private long paidBytes;

    /** @param mostWork in values that a solver gives to variables. A core gives about ten million a second. */
    public SolverMeter(MemoryAccount memory, long mostWork) {
        this.memory = memory;
        this.mostWork = mostWork;
    }

    void spend(long more) {
        Interruption.poll();
        work += more;
        if (work > mostWork) {
            throw overBudget();
        }
    }

    void keep(long bytes) {
        keptBytes += bytes;
        if (keptBytes - paidBytes >= BYTES_AT_ONCE) {
            Interruption.poll();
            memory.take(keptBytes - paidBytes);
            paidBytes = keptBytes;
        }
    }

    long keptBytes() {
        return keptBytes;
    }

    /** Notes that all has been dropped that was kept since it had so many bytes. */
    void dropDownTo(long bytes) {
        keptBytes = bytes;
    }

    static NoVerdictException overBudget() {
        return new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "the proof has spent its budget");
    }
}
