/**
 * The explicit engine's face: starts, watches and ends explorations, on one node or on many.
 *
 * <p>A {@code coordinator} leads each attempt. Each {@code worker} owns some shards of the markings, and holds them
 * behind the interface in {@code shard}: as sets of clock values ({@code forward}, {@code backward}, {@code tables}),
 * as {@code words}, one by one ({@code untimed}) or on {@code disk}. The search keeps no predecessors. Workers only
 * report a marking for each goal that they meet, and {@code witness} finds the paths.
 *
 * <p>A fault ends the attempt. The next goes on with the tables that are left, and makes the other shards again. If that is not
 * possible, all workers go back to the checkpoint.
 */
package org.reachline.explore;
