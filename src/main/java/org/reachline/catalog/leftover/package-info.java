/**
 * Merges the copies of the catalog that no group uses into the one that serves.
 *
 * <p>Such a copy is a <em>leftover</em>. Its holder offers it, and the leader reads it over the network and takes what
 * the catalog lacks. The holder deletes it only once the leader has found all its contents durable. Contents are
 * compared, never positions in a log, since the two histories may have forked.
 */
package org.reachline.catalog.leftover;
