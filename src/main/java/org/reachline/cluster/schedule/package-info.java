/**
 * Decides which nodes do what, and what follows when an attempt ends. {@link org.reachline.cluster.schedule.Scheduler}
 * is the way in.
 *
 * <p>Everything here runs on one thread and is deterministic: reports and the clock go in, orders come out. Nothing
 * here is durable; a new leader rebuilds it from the catalog and from what the workers report.
 *
 * <p>{@code Drivers} gives each job to a node. What a job has asked for outlives its driver, so a job that only waits
 * can give its seat to another ({@code WaitingJobs}). Jobs that ask for the same task share one {@code AwaitedTask},
 * unless their options forbid reuse or force a method. The shortest of their times between checkpoints then holds.
 *
 * <p>A slow member holds its group up. So jobs are read on nodes that are in no group, groups are formed of nodes of
 * about one speed ({@code Placement}), and {@code Evacuation} empties slow nodes. {@code ExpressLane} starts the tasks
 * of short jobs without waiting for the allocator.
 *
 * <p>{@code Reports} acts on what the workers say.
 *
 * <p>After a failure, {@code RetryPolicy} shapes the next attempt, and {@code CrashAttribution} judges whether the work
 * itself ends its nodes. A node that said farewell when it was stopped does not count against its work. One whose
 * thread failed or whose heap was full makes that work suspect at once, and otherwise it takes losses on two machines.
 */
package org.reachline.cluster.schedule;
