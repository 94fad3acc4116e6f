/**
 * Sets of clock values, as interval decision diagrams, and what time and steps do to them. It knows nothing of nets.
 *
 * <p>A set is an {@code int} that refers into a {@link org.reachline.clocks.NodeStore}. Each level of a diagram holds
 * one clock's value, and every path through a diagram has the same number of levels. {@link
 * org.reachline.clocks.ClockSets} is the way in.
 */
package org.reachline.clocks;
