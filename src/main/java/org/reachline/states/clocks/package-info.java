/**
 * Sets of clock values, as interval decision diagrams, and what time and steps do to them. It knows nothing of nets.
 *
 * <p>A set is an {@code int} that refers into a {@link org.reachline.states.clocks.NodeStore}. Each level of a diagram holds
 * one clock's value, and every path through a diagram has the same number of levels. {@link
 * org.reachline.states.clocks.DiagramSets} is the way in.
 */
package org.reachline.states.clocks;
