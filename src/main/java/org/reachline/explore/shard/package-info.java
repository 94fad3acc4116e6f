/**
 * The one interface between the distributed search and the ways to hold states. A task's markings are divided by a hash
 * into {@link org.reachline.explore.shard.ShardMap#SHARDS} shards, and each shard has one owner.
 */
package org.reachline.explore.shard;
