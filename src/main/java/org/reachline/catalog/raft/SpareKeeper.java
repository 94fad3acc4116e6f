package org.reachline.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.SpareSnapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link SpareSnapshot} for as long as this member is the only one. For one thread at a time. */
final class SpareKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(SpareKeeper.class);

    private final Copy copy;
    private final BooleanSupplier isAlone;
    private boolean lacksRoom;

    SpareKeeper(Copy copy, BooleanSupplier isAlone) {
        this.copy = copy;
        this.isAlone = isAlone;
    }

    /** Takes a snapshot's files, and those of them whose spare is to be compared. */
    void update(List<Path> files, Collection<Path> suspects) throws IOException {
        if (!isAlone.getAsBoolean()) {
            copy.spareSnapshot().discard(files);
        } else if (!files.isEmpty()) {
            boolean kept = copy.spareSnapshot().keep(files, suspects, copy.freeBytes());
            if (!kept && !lacksRoom) {
                LOG.warn("The catalog's only member has no room for a spare of its snapshot in {}", copy.folder());
            }
            lacksRoom = !kept;
        }
    }
}
