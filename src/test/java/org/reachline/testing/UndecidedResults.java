package org.reachline.testing;

import java.util.List;
import org.reachline.check.Result;
import org.reachline.check.Undecided;
import org.reachline.model.Location;

/** Makes results in which something is undecided, without the large model that this takes. */
public final class UndecidedResults {
    private UndecidedResults() {}

    /** Returns the same result with the time locks of a configuration undecided. */
    public static Result.Complete withOpenTimeLock(Result result, String configuration) {
        Result.Complete it = (Result.Complete) result;
        return it.with(
                it.properties().stream()
                        .filter(property -> !property.name().equals("no_time_lock"))
                        .toList(),
                List.of(new Undecided("no_time_lock", configuration, Location.NONE, "memory is short")),
                it.against());
    }
}
