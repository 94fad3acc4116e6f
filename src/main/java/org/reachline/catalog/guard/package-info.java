/**
 * Keeps a member whose disk may be empty, old or damaged from undoing what it promised before it restarted.
 *
 * <p>Raft assumes that disks keep their contents, and a member cannot tell that its own did not. So it rejoins its group
 * only after a {@link org.reachline.catalog.guard.Survey} of the others has shown a confirmed leader, whose term and log
 * become its {@link org.reachline.catalog.guard.Floor}. Its {@link org.reachline.catalog.guard.Guard} lets nothing pass
 * below that floor. A note that has stayed in the machine's memory can give a floor too.
 */
package org.reachline.catalog.guard;
