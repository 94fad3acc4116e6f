/**
 * How the markings of a timed task are packed into a few ints, in the same way on every node. {@link
 * org.reachline.states.symbolic.marking.MarkingCodec} is the way in.
 */
package org.reachline.states.symbolic.marking;
