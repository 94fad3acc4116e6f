/** Finds the loops of a net that run by themselves, such as a PLC's scan cycle, from its structure alone. */
package org.reachline.states.symbolic.loop;
