/**
 * A member's copy of the catalog: the table, and the checksummed files that it is kept in.
 *
 * <p>Values lie on disk, and only their index on the heap. A file in which over half is still in use is not rewritten,
 * and a new copy arrives beside the old one, so a member needs twice the catalog's size.
 *
 * <p>Every value is checked when it is read, and every file at each start and in turn while the member runs. A damaged
 * copy is replaced by one from the others. After a failed read or write nothing is deleted, and a member that cannot
 * write still lends its copy.
 */
package org.reachline.catalog.disk;
