package org.reachline.catalog;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.leftover.LeftoverCopies;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.Replica;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.catalog.raft.StoredRoster;
import org.reachline.platform.transport.Peer;

/** The copies that this node has set aside, as leftovers. */
record SetAsideCopies(Peer self, CatalogFolder folder, Listing listing, Supplier<Optional<Replica>> replica)
        implements LeftoverCopies {
    @Override
    public List<Copy> list() throws IOException {
        List<Copy> own = new ArrayList<>();
        for (Copy copy : folder.shelved()) {
            try {
                Roster roster = StoredRoster.read(copy, listing);
                if (roster.certificates().contains(listing.certificate())
                        || replica.get()
                                .filter(run -> run.roster().sharesCatalogWith(roster))
                                .isPresent()) {
                    own.add(copy);
                }
            } catch (DamageException _) {
                // Nothing tells whose it is.
            }
        }
        return own;
    }

    @Override
    public Table open(Copy copy) throws IOException {
        return new StoredCopy(self, copy, StoredRoster.read(copy, listing), listing).salvage();
    }

    /** Keeps the copy, since a recovery may yet start from it. */
    @Override
    public void release(Copy copy) {}

    @Override
    public Set<Peer> nodes() {
        return Sets.union(
                Set.copyOf(listing.members()),
                replica.get().map(run -> run.roster().seen()).orElse(Set.of()));
    }
}
