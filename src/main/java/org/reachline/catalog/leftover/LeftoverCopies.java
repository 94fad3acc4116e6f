package org.reachline.catalog.leftover;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Lineage;
import org.reachline.platform.transport.Peer;

/** The copies on this node's disk that no Raft group uses, and never will. Thread-safe. */
public interface LeftoverCopies {
    /** Has every copy that was set aside before this node joined its present group, and other clusters' copies. Is quick. */
    List<Copy> list() throws IOException;

    /** Has the folders of the copies that were released, and are left for the operator to delete, by their names. Is quick. */
    Map<String, Path> retired();

    /** Puts one of the {@link #retired} back into the {@link #list}. */
    void reopen(String name) throws IOException;

    /** Tells whether this node has yet to set aside a copy that ran with other members, and so may hold writes that the catalog lacks. Is quick. */
    boolean isAboutToGrow();

    /** Tells whether a copy's label shows that it is this catalog's. Is quick. */
    boolean isSurelyOwn(Copy copy);

    /** Mends a copy's snapshot, and returns that with all entries of the log that can be read, committed or not. */
    Table open(Copy copy) throws IOException;

    /** Tells whether this node needs a copy for now, whatever the catalog has taken from it. */
    boolean isStillNeeded(Copy copy) throws IOException;

    /** Deletes a copy whose contents are all in the catalog, unless it must be kept for another reason. If it is retired, it gets the name. */
    void release(Copy copy, String name) throws IOException;

    /** Returns the members, and all addresses at which there have been members. */
    Set<Peer> nodes();

    /** Returns that of the catalog which this node is in. Is quick. */
    Lineage lineage();
}
