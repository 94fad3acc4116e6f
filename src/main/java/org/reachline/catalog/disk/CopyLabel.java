package org.reachline.catalog.disk;

import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Roster;

/** Whose a copy is: its group, and the list of members when it was made. */
public record CopyLabel(GroupId group, Roster roster) {
    /** Labels a copy that a group runs on. It then shows by itself, also as a backup, that its catalog has been started. */
    public static CopyLabel ofRun(GroupId group, Roster roster) {
        return new CopyLabel(group, roster.served());
    }
}
