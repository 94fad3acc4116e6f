/**
 * Sees a model as a line of <i>stations</i>, and builds covers of it. In a cover each station is there exactly, as its interface, or not at
 * all. A condition of a missing station is unknown, and its events may come at any time.
 *
 * <p>{@link org.reachline.proof.line.StationLine} numbers the places alike in all configurations, which are called modes here. {@link
 * org.reachline.proof.line.CoverBuilder} is the way to a cover.
 */
package org.reachline.proof.line;
