package org.reachline.explore.message;

import java.util.List;
import org.reachline.transport.Peer;

/**
 * The fixed facts of an attempt.
 *
 * @param task the task's canonical bytes
 * @param spares nodes outside the group that may keep copies of checkpoints
 */
public record Plan(byte[] task, Peer coordinator, List<Peer> spares) {}
