/**
 * Checksummed storage of what can be recomputed.
 *
 * <p>A {@code FolderStore} keeps values on one disk, checks each on reading, and drops those that were used longest
 * ago. On a cluster, {@code ReplicatedStore} writes each value to the two homes that {@code StoreLayout} names, and
 * shows it only once both have synced it. A node that cannot write is passed over. If that leaves too few machines, the
 * value is not stored, and the writer logs that. {@code OutgoingOffers} and {@code IncomingOffers} make values follow a
 * change of nodes, {@code StoreHandOver} saves those of a node that leaves,
 * and {@code PiecewiseStore} divides large ones.
 */
package org.reachline.platform.store;
