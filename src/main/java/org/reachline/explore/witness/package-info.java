/**
 * Finds short paths to goals that are known to be reachable. It is a search of its own, so that the search for all
 * states keeps no history, and a stored graph needs none.
 */
package org.reachline.explore.witness;
