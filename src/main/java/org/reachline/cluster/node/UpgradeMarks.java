package org.reachline.cluster.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.reachline.catalog.disk.Birthmark;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases before 0.6.0 gave their copies of the catalog no {@link Birthmark}, so those look like their own backups. Such a copy is believed
 * only at the upgrade: the first start of a later release in a data folder that the earlier one has used.
 */
final class UpgradeMarks {
    private static final Logger LOG = LoggerFactory.getLogger(UpgradeMarks.class);

    private UpgradeMarks() {}

    /** Is to be called with the lock, or before its file is made. Every release has left that file in the data folder, so a copy in a folder without it was restored. */
    static void note(Path lock, Path catalog) {
        Path sign = lock.resolveSibling("catalog-has-marks");
        try {
            if (!Folders.exists(sign)) {
                for (Copy copy : new CatalogFolder(catalog).current()) {
                    Birthmark mark = new Birthmark(copy);
                    if (!Folders.exists(lock)) {
                        mark.revoke();
                    } else if (mark.isAbsent()) {
                        mark.renew();
                    }
                }
                DurableFiles.sync(
                        requireNonNull(Files.createFile(sign).toAbsolutePath().getParent()));
            }
        } catch (IOException e) {
            LOG.warn("The copy in {} cannot be marked as this node's own: {}", catalog, e.toString());
        }
    }
}
