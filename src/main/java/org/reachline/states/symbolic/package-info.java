/**
 * The state graph of a timed task, a packed marking and a set of its clock values at a time. Decision trees give a
 * marking's steps, and a memo gives what most of them do to a set. {@link org.reachline.states.symbolic.SetGraph} is the way in.
 *
 * <p>Clocks that started together share a level of a set's diagram, and those at 0 have none. Time jumps over the
 * moments at which nothing can happen. Markings that differ only in untimed places mostly have equal sets, so what a
 * move does to one is computed once.
 */
package org.reachline.states.symbolic;
