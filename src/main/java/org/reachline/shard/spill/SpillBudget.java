package org.reachline.shard.spill;

/**
 * What one owner may spend.
 *
 * @param memoryBytes its share of the pool
 * @param diskBytes for all its files, and also for the memory that their states would take
 * @param swappingNanos for how long it may move states between files and memory, beyond what its search earns
 */
public record SpillBudget(long memoryBytes, long diskBytes, long swappingNanos) {}
