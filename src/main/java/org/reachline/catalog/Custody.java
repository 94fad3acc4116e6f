package org.reachline.catalog;

import java.io.IOException;
import java.util.Optional;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Group;
import org.reachline.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes up and gives up this node's copy of the catalog. Any thread may ask whether there is one. All else is for one
 * thread, which changes nothing while Ratis runs on the copy.
 */
final class Custody {
    private static final Logger LOG = LoggerFactory.getLogger(Custody.class);

    private final Transport transport;
    private final CatalogFolder folder;
    private volatile boolean hasCopy;

    Custody(Transport transport, CatalogFolder folder) throws IOException {
        this.transport = transport;
        this.folder = folder;
        hasCopy = folder.current().isPresent();
    }

    boolean hasCopy() {
        return hasCopy;
    }

    /** Finds the copy, for any thread that only reads. */
    Copy current() throws IOException {
        return folder.current().orElseThrow(() -> new IOException("this node has just given up its copy"));
    }

    /** Returns the copy to run on. Having one makes this node a member, also if the operator has put it back. */
    Optional<Copy> open() throws IOException {
        Optional<Copy> copy = folder.current();
        hasCopy = copy.isPresent();
        if (hasCopy) {
            folder.forgetDeparture();
        }
        return copy;
    }

    /** Tells whether this node has no copy of a group's generation, or of a later one. */
    boolean isBehind(Group group) throws IOException {
        return folder.generation() < group.generation();
    }

    /** Joins a group that it is behind, if that has a place for this node. Any earlier copy is set aside. */
    void follow(Group group) throws IOException {
        if (group.contains(transport.self()) && mayJoin(group)) {
            folder.join(group);
            hasCopy = true;
            LOG.info("Joining the catalog's members {}", group.names());
        } else if (hasCopy) {
            depart(Departure.supersededBy(group), group);
        }
    }

    Table emptyTable() {
        return folder.emptyTable();
    }

    void seed(Group successors, Table contents) throws IOException {
        folder.seed(successors, contents);
        hasCopy = true;
        LOG.warn("Recovered the catalog from this node's copy, with the members {}", successors.names());
    }

    void depart(Departure departure, Group present) throws IOException {
        folder.noteDeparture(departure);
        setAside("the members are now " + present.names());
    }

    void setAside(String reason) throws IOException {
        folder.setAside();
        hasCopy = false;
        LOG.warn("Moved this node's copy of the catalog to {}: {}", folder.asideFolder(), reason);
    }

    /** With an empty copy, a node that has left would help a member that has missed this to lead a second catalog. */
    private boolean mayJoin(Group group) throws IOException {
        return folder.departure()
                .map(departure -> Census.take(transport, group.members()).recalls(transport.self(), departure))
                .orElse(true);
    }
}
