/**
 * Decides which nodes do what, and what follows when an attempt ends. {@link org.reachline.cluster.schedule.Scheduler}
 * is the way in.
 *
 * <p>Everything here runs on one thread and is deterministic: reports and the clock go in, orders come out. Nothing
 * here is durable; a new leader rebuilds it from the catalog and from what the workers report.
 */
package org.reachline.cluster.schedule;
