/** A cluster of node processes on this machine. */
package org.reachline.cluster.process;
