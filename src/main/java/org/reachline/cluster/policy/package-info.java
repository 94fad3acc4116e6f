/**
 * Decides how many cores each task gets, for a local check's threads and a cluster's nodes alike. {@link
 * org.reachline.cluster.policy.Allocator} is the way in. Nothing here reads a clock, or knows of a thread or a node.
 */
package org.reachline.cluster.policy;
