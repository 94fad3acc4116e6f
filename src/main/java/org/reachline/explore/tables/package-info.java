/** One owner's markings with their sets of clock values, and the batches in which those travel. Searches in both directions use them. */
package org.reachline.explore.tables;
