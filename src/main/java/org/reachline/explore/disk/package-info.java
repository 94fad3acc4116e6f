/**
 * Holds more states than fit in memory: an owner keeps its markings in files, and works on some of them at a time.
 *
 * <p>{@code SpilledShards} divides the markings into <i>slices</i>, and has one in memory at a time. To its tables,
 * each other slice is one more owner, so successors for it leave in ordinary batches, which wait in files. In its turn,
 * a slice is loaded, takes those in, and expands all that it can. A turn takes effect only once the slice is saved, so
 * one that runs out of memory is simply dropped. Before a cut, every slice takes in its batches.
 *
 * <p>Every step that leaves a slice may cost a load, so slices follow no hash. A {@code SliceTree} splits one that has
 * grown too large by the bits that a {@code BitCensus} shows to be evenly set and seldom changed. A group of owners on
 * disk divides its markings in the same way.
 *
 * <p>After the count, {@code BackwardSlices} divides the slices further. If one still does not fit, the task starts
 * again with smaller ones. {@code SpillBudget} says when to give up.
 */
package org.reachline.explore.disk;
