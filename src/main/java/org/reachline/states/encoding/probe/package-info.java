/** Short explorations that guess how many tokens places hold, and that prove a task unbounded where they can. */
package org.reachline.states.encoding.probe;
