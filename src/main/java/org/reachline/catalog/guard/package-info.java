/**
 * Keeps a member whose disk may be empty, old or damaged from undoing what it promised before it restarted.
 *
 * <p>Raft assumes that disks keep their contents, and a member cannot tell that its own did not. So after every start
 * it takes a {@link org.reachline.catalog.guard.Survey} of the others, which yields a {@link
 * org.reachline.catalog.guard.Floor}. Its {@link org.reachline.catalog.guard.Guard} lets nothing pass before that, and
 * nothing below the floor afterwards.
 */
package org.reachline.catalog.guard;
