package org.reachline.shard;

import org.reachline.task.Goal;

/** The marking of a reachable state that meets a goal. */
public record Sighting(Goal goal, int[] marking) {}
