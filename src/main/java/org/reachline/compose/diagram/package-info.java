/**
 * Sets of vectors as decision diagrams, and relations between vectors as lazily built transducers. Nothing here knows
 * what the values mean, and everything belongs to one thread.
 */
package org.reachline.compose.diagram;
