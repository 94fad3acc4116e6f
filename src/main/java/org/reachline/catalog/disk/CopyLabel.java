package org.reachline.catalog.disk;

import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Roster;

/** Whose a copy is: its group, and the list of members when it was made. */
public record CopyLabel(GroupId group, Roster roster) {}
