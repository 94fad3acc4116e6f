/**
 * Each worker's log of new states, in the order it found them. The log is at once the queue of states to expand, the
 * data from which counterexamples are rebuilt, and the body of every checkpoint.
 */
package org.reachline.explore.log;
