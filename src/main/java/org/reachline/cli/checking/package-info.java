/** Starts checks and follows them to their results, on this machine or on a cluster, behind one interface. */
package org.reachline.cli.checking;
