/**
 * One owner's {@link org.reachline.states.words words}: for each marking, a table of those that were visited, and the <i>letters</i>
 * that have come for it since. Letters are also all that owners send each other and write into checkpoints.
 */
package org.reachline.explore.words;
