package org.reachline.cluster.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

    /** Is to be called before the lock's file is made, which every release has left in the data folder. */
    static void note(Path lock, Path catalog) {
        Path sign = lock.resolveSibling("catalog-has-marks");
        try {
            if (!Folders.exists(sign)) {
                for (Copy copy : Folders.exists(lock) ? new CatalogFolder(catalog).current() : List.<Copy>of()) {
                    Birthmark mark = new Birthmark(copy);
                    if (mark.isAbsent()) {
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
