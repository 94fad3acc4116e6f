/**
 * Answers a task a set of states at a time, by composing component spaces in decision diagrams.
 *
 * <ol>
 *   <li>Each component becomes one level ({@code layout}). {@code VariableOrderRace} tries several orders. It counts
 *       work and reads no clock, so a plain net always takes the same course.
 *   <li>A step is one local move on each level, all agreeing on the signals between them. A tick is one unit of time on
 *       all levels ({@code relation}). Timers that share a factor are divided by it, unless a window or a kept clock
 *       can tell the moments in between apart.
 *   <li>{@code Reachability} saturates the set under steps from the bottom up. Wherever the upper levels are at rest,
 *       the lower ones are closed under ticks too. It takes one of the {@code ModeClusters} at a time, and the stored lemmas
 *       of those that an earlier revision had ({@code CountedCluster}, {@code CountSharing}).
 *   <li>That set also holds the <i>moments</i> that pass while waiting. Only those that a step or a switch leads to
 *       count as states, and edges are counted for each delay in turn.
 *   <li>{@code ComposedSets} judges properties and time locks, and {@code ComposedWitnessSearch} finds paths.
 *   <li>{@code CountSaver} lets another node go on: from the moments so far, and then from the {@code Bookmarks} of the long loops.
 * </ol>
 *
 * <p>Going backwards one edge a round can cost many times the count. So a {@code leads to}, or an {@code AF} or
 * {@code A[a U b]} behind a premise, follows its waits forwards ({@code ComposedWaits}, {@code FairCore}). That fails
 * if its goal is temporal or names many places, or if steps can go round in no time. A {@code live} or {@code AG EF}
 * seeks a trap ({@code TrapSearch}), and any other {@code EF} or {@code E[a U b]} saturates backwards.
 */
package org.reachline.compose;
