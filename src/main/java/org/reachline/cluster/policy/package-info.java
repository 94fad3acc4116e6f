/**
 * Decides how many cores each task gets, for a local check's threads and a cluster's nodes alike. {@link
 * org.reachline.cluster.policy.Allocator} is the way in. Nothing here reads a clock, or knows of a thread or a node.
 *
 * <p>Forecasts give each task an {@code Outlook}, from which its {@code Demand} follows. {@code MethodRace} says which
 * of a task's runs are due, the allocator shares the cores among those, and {@code IdleCores} gives the rest to the
 * others. {@code MemoryRemedies} and {@code FailureBudget} say what follows a failure.
 *
 * <p>A running task has one core, or as many as its memory needs. If the tasks need more memory than there is, the
 * smallest are suspended, so that the largest can end. Work other than a search may lose something by being stopped. So it
 * yields only to other owners, and to its own owner's work once it has been {@code FruitlessWork} for far longer than that.
 */
package org.reachline.cluster.policy;
