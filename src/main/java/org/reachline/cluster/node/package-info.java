/** One node's process: its threads, its parts, and the way that clients' requests reach the leader. */
package org.reachline.cluster.node;
