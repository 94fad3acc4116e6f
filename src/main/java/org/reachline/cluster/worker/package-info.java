/** A node's work for the leader: driving jobs and coordinating attempts, through any change of leader. */
package org.reachline.cluster.worker;
