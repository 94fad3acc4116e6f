package org.reachline.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.SpareSnapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link SpareSnapshot} for as long as this member is the only one. For one thread at a time. */
final class SpareKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(SpareKeeper.class);

    interface Opener<T> {
        T open() throws IOException;
    }

    private final Copy copy;
    private final BooleanSupplier isAlone;
    private boolean lacksRoom;

    SpareKeeper(Copy copy, BooleanSupplier isAlone) {
        this.copy = copy;
        this.isAlone = isAlone;
    }

    /** Opens the snapshot, with all help that the spare can give. */
    <T> T open(Opener<T> opener) throws IOException {
        mendSnapshot();
        try {
            return opener.open();
        } catch (DamageException e) {
            fallBack(e);
            return opener.open();
        }
    }

    private void mendSnapshot() throws IOException {
        for (Path file : copy.spareSnapshot().mendOriginal()) {
            LOG.warn("Took {} from the spare snapshot, since it was missing, damaged or unreadable", file);
        }
    }

    /** Goes back to the snapshot before one that is damaged and has no spare yet, or else throws that damage. */
    private void fallBack(DamageException damage) throws IOException {
        if (!isAlone.getAsBoolean() || !copy.spareSnapshot().replaceLaterOriginal(copy.damagedLog())) {
            throw damage;
        }
        LOG.warn("Starting from the spare of the snapshot before, and the log since: {}", damage.getMessage());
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
