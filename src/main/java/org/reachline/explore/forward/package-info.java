/** Shards that hold each marking's clock values as one set, and expand and send them a set at a time. */
package org.reachline.explore.forward;
