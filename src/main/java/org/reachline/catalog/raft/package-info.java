/** Runs Ratis over the node's transport, behind the guard. No other package names a class of Ratis. */
package org.reachline.catalog.raft;
