/**
 * The state graph of a timed task, a marking and a set of its clock values at a time: how markings are written, and
 * what each of their moves does to such a set. {@link org.reachline.symbolic.SetGraph} is the way in.
 */
package org.reachline.symbolic;
