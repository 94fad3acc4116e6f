package org.reachline.catalog.protocol;

/**
 * What the only member tells the other nodes, which alone can notice that it has started on an older disk.
 *
 * @param origin the copy that its group was founded on
 */
public record SoleRun(Reach origin, Reach now) {}
