package org.reachline.model.language.diagnostic;

import org.reachline.model.Location;
import org.reachline.platform.memory.JobBudget;

/** A running total that is held to a limit. Elements and expanded text are also charged to the {@link JobBudget}. Not thread-safe. */
public final class LimitedTotal {
    private final Limit limit;
    private long spent;

    public LimitedTotal(Limit limit) {
        this.limit = limit;
    }

    /** Throws {@link ModelException} if the total passes the limit. */
    public void spend(long amount, Location location) {
        spent += amount;
        limit.check(spent, location);
        JobBudget.spend(limit == Limit.ELEMENTS || limit == Limit.EXPANSION ? amount : 0);
    }
}
