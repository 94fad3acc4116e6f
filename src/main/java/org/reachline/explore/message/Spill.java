package org.reachline.explore.message;

/**
 * Tells a worker to keep its states on disk.
 *
 * @param workersPerNode how many share a node's memory, at most
 * @param fineness how many times smaller than usual the slices of its searches backwards should be
 */
public record Spill(int workersPerNode, int fineness) {}
