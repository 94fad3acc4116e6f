package org.reachline.explore.shard;

import java.util.List;
import org.reachline.model.task.Witness;

/** Finds the paths to some goals that are known to be reachable, a slice at a time. One thread uses it at a time. */
public interface PathSearch extends AutoCloseable {
    /** Does a bounded amount of work, and returns whether more is left. A lack of memory ends it, and a full disk makes it throw. */
    boolean advance();

    /** Seeks further goals too, if it can do so now, and tells whether it does. */
    default boolean join(List<Sighting> sightings) {
        return false;
    }

    /** Returns a witness for each goal, with the paths that are found by now. */
    List<Witness> witnesses();

    /** Returns a measure of its effort so far. */
    long visits();

    @Override
    void close();
}
