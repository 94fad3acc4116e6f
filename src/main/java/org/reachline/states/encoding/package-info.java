/** Packs the states of a task and computes their successors, in the way that suits the task best. */
package org.reachline.states.encoding;
