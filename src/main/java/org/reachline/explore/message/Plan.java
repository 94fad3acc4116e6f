package org.reachline.explore.message;

import java.util.List;
import org.reachline.platform.transport.Peer;

/**
 * The fixed facts of an attempt.
 *
 * @param task the task's canonical bytes
 * @param spares nodes that may keep copies of checkpoints when all owners share a machine
 */
public record Plan(byte[] task, Peer coordinator, List<Peer> spares) {}
