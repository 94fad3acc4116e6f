/** Runs jobs side by side on one machine's threads and memory. */
package org.reachline.cluster.local;
