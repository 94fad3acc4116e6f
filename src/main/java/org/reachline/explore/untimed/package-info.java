/**
 * Holds the states of a task without clocks one by one, each packed into a few bytes.
 *
 * <p>It needs no rounds. A hash of a state's lowest bits gives its shard, since steps change those least often. A new
 * state joins a queue, and a log on disk that all checkpoints share. It is expanded once, and counted then.
 */
package org.reachline.explore.untimed;
