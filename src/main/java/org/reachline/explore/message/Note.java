package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.reachline.model.State;
import org.reachline.task.Goal;

/** Something that one worker tells the coordinator once, in its next report. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Note {
    /** The state in this slice meets a goal. */
    record Found(Goal goal, Slice state) implements Note {}

    /** A segment is part of this cut, and of all later ones. */
    record Sealed(long segment) implements Note {}

    /** At this cut, a segment's states from this index on are not expanded. */
    record Unexpanded(long segment, int from) implements Note {}

    /** A segment is durable. */
    record Secured(StoredSegment segment) implements Note {}

    /** No intact copy of a segment can be read. */
    record Lost(long segment) implements Note {}

    /** A successor of this state does not fit the encoding. */
    record Outgrown(State source) implements Note {}

    /** The states that a worker has found and expanded under the current layout, its busy time, and a sample. */
    record Load(int worker, long found, long expanded, long busyNanos, long[] sample) implements Note {}
}
