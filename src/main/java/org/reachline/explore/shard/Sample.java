package org.reachline.explore.shard;

/**
 * Some of what one owner has expanded since its last sample, drawn in proportion to the work.
 *
 * @param work how much that was in all, in a unit that is the same for all owners whatever their speed
 */
public record Sample(long work, byte[] content) {}
