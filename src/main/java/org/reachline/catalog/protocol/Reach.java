package org.reachline.catalog.protocol;

/** How far a catalog's committed writes went. */
public record Reach(GroupId group, Position position, long changedAtMillis) {
    public boolean isBeyond(Reach other) {
        return group.equals(other.group)
                ? position.compareTo(other.position) > 0
                : group.serial() > other.group.serial();
    }
}
