/**
 * The state graph of a timed task, a packed marking and a set of its clock values at a time. Decision trees give a
 * marking's steps, and a memo gives what most of them do to a set. {@link org.reachline.states.symbolic.SetGraph} is the way in.
 */
package org.reachline.states.symbolic;
