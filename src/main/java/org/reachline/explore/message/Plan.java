package org.reachline.explore.message;

import java.util.List;
import org.reachline.explore.Assignment;
import org.reachline.transport.Peer;

/**
 * The fixed facts of an attempt. Workers are numbered through the members' threads in order.
 *
 * @param generation is greater than that of every checkpoint the attempt may continue
 * @param spares nodes outside the group that may keep copies
 */
public record Plan(
        long attempt, int generation, byte[] task, boolean reuse, List<Assignment.Member> members, List<Peer> spares) {}
