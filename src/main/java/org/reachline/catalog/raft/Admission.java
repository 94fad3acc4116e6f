package org.reachline.catalog.raft;

import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;

/**
 * What allows a member one run. It comes from a founding, a confirmed leader or a note that others bear out, and
 * never from a disk.
 *
 * @param members as the founder, that leader or the note had them, and this one
 * @param guard has its floor
 */
public record Admission(CopyLabel label, Group members, Guard guard) {
    public GroupId group() {
        return label.group();
    }
}
