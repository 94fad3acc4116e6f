/**
 * Shards that hold each marking's clock values as one set, and expand and send them a set at a time.
 *
 * <p>{@code ClockSetShards} has the whole way of a set. {@code MarkingFrontier} picks markings with pending sets from
 * the {@code MarkingStore}. {@code SetGraph} lets time pass over what is new in those, and applies each move's guard
 * and resets. The resulting image is united with its target's pending set, or leaves in a batch if the target has
 * another owner. A link spells out each diagram node once, and then names it by a number.
 *
 * <p>A set that is expanded while it is still thin must be expanded again. So the order matters for speed, and there
 * are several: the threads of one node form a {@code SearchTeam}, separate owners keep in step by rounds
 * ({@code RoundKeeper}), and many machines may do without those ({@code RoundChoice}). {@code DepthScout} divides a
 * deep, narrow graph into stretches, and {@code WordTrial} turns a search to words.
 */
package org.reachline.explore.forward;
