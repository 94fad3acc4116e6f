package org.reachline.check.plan;

import java.util.List;
import org.reachline.canonical.Numbering;
import org.reachline.shard.MarkingList;
import org.reachline.task.Share;

/**
 * All the reachable markings of a task that was searched to the end, and its counts, in that task's own indexes.
 *
 * @param task its canonical bytes
 * @param numbering how those indexes relate to the task's {@link Dynamics}
 */
record KeptMarkings(byte[] task, Numbering numbering, List<Share> shares, List<MarkingList> lists) {}
