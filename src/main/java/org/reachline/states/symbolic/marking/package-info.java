/**
 * How the markings of a timed task are packed into a few ints, in the same way on every node. {@link
 * org.reachline.states.symbolic.marking.MarkingCodec} is the way in.
 *
 * <p>Places that arcs connect are held as the number of their local state, if they have few. Any other place is a
 * counter, as wide as the numbers that the model names for it and its neighbours.
 */
package org.reachline.states.symbolic.marking;
