package org.reachline.explore.message;

/**
 * Tells a worker to keep its states on disk.
 *
 * @param workersPerNode how many share a node's memory, at most
 */
public record Spill(int workersPerNode) {}
