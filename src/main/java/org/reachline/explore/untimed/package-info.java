/** Holds the states of a task without clocks one by one, each packed into a few bytes. */
package org.reachline.explore.untimed;
