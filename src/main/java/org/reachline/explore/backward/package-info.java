/**
 * Fixed points that follow sets of clock values backwards, over the markings that one owner has counted.
 *
 * <p>The coordinator's {@code OwnedSets} turns each operation on sets into a {@code SetOrder}, which every
 * {@code SetOwner} carries out. An owner first lists its moves ({@code MarkingGraph}). A set is a {@code StateColumn},
 * so unions, differences and atoms need no messages. A fixed point is a {@code BackwardPass}, which ends at a cut at
 * which nothing is pending. For a path, the pass logs why each set was new, and the owners then walk forwards from the
 * start.
 *
 * <p>A {@code MarkingPass} never looks at clocks, and costs a small part of the others. So one of those comes first
 * where it can, and mostly leaves nothing to do.
 */
package org.reachline.explore.backward;
