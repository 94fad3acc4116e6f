package org.reachline.catalog.leftover;

/**
 * The catalog's own record of the copies that were merged into it and stay on disk, by their handles. It is lost along with
 * what they added, as in a restore, and no merge passes it on.
 */
public interface MergeReceipts {
    /** May wait for the disk. */
    boolean has(String handle);

    /** Does not wait. A receipt that fails to be written costs another merge. */
    void add(String handle);
}
