package org.reachline.explore.message;

import java.util.List;
import org.reachline.platform.transport.Peer;

/** One compressed batch of a checkpoint, and the nodes on which it is synced: first the one that wrote it. */
public record StoredFile(String name, List<Peer> holders) {}
