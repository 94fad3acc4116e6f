package org.reachline.catalog.disk;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import org.reachline.store.DurableFiles;

/**
 * How far a catalog's only member has acknowledged its log. With nobody to ask, this is how it tells a damaged end from
 * one that a crash tore before it was acknowledged. Thread-safe.
 *
 * <p>The mark is the name of an empty file, so it cannot be torn. It is raised after the log is synced and is not
 * synced itself: a power cut may leave it too low, never too high.
 */
public final class Watermark {
    private static final String PREFIX = "acknowledged-";

    private final Path folder;
    private long index;

    Watermark(Path folder) throws IOException {
        this.folder = folder;
        index = MoreFiles.listFiles(folder).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.startsWith(PREFIX))
                .map(name -> Longs.tryParse(name.substring(PREFIX.length())))
                .filter(Objects::nonNull)
                .reduce(0L, Math::max);
    }

    public synchronized void raise(long acknowledged) throws IOException {
        if (acknowledged > index) {
            if (Files.exists(file(index))) {
                Files.move(file(index), file(acknowledged), StandardCopyOption.ATOMIC_MOVE);
            } else {
                Files.createFile(file(acknowledged));
            }
            index = acknowledged;
        }
    }

    /** Notes for good if the log ends below the mark, and saves its files, which are about to be cut. */
    public synchronized void compare(long logEnd, Path logFolder) throws IOException {
        if (logEnd < index && !showsLoss()) {
            Files.createDirectory(damagedLog());
            DurableFiles.sync(folder);
            for (Path file : Files.isDirectory(logFolder) ? MoreFiles.listFiles(logFolder) : List.<Path>of()) {
                Files.copy(file, damagedLog().resolve(file.getFileName()));
            }
        }
    }

    /** Tells whether this copy has ever lacked an entry that it acknowledged. */
    public boolean showsLoss() {
        return Files.exists(damagedLog());
    }

    private Path damagedLog() {
        return folder.resolve("damaged-log");
    }

    private Path file(long mark) {
        return folder.resolve(PREFIX + mark);
    }
}
