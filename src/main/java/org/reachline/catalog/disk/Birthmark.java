package org.reachline.catalog.disk;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.reachline.platform.store.DurableFiles;

/**
 * Tells the folder in which a member has acknowledged writes from a backup of it, which has the same bytes and may lack the last writes.
 * The mark is an empty file that is named after its own inode and time of birth. No program that copies files can keep both.
 */
public record Birthmark(Copy copy) {
    private static final String PREFIX = "birthmark-";

    /** A copy of a release before 0.6.0 has no mark, and is believed. */
    public boolean isGenuine() throws IOException {
        for (Path mark : marks()) {
            if (!mark.equals(rightName(mark))) {
                return false;
            }
        }
        return true;
    }

    /** Notes that this folder holds all that its member has acknowledged in its group. */
    public void renew() throws IOException {
        Path draft = copy.folder().resolve("new-birthmark");
        Files.deleteIfExists(draft);
        Path fresh = Files.move(Files.createFile(draft), rightName(draft), StandardCopyOption.ATOMIC_MOVE);
        for (Path mark : marks()) {
            if (!mark.equals(fresh)) {
                Files.delete(mark);
            }
        }
        DurableFiles.sync(copy.folder());
    }

    /** Keeps a copy without a mark from being believed. */
    public void doubtIfAbsent() throws IOException {
        if (marks().isEmpty()) {
            Files.createFile(copy.folder().resolve(PREFIX + "none"));
            DurableFiles.sync(copy.folder());
        }
    }

    private List<Path> marks() throws IOException {
        return MoreFiles.listFiles(copy.folder()).stream()
                .filter(file -> file.getFileName().toString().startsWith(PREFIX))
                .toList();
    }

    private static Path rightName(Path mark) throws IOException {
        long birthNanos = Files.readAttributes(mark, BasicFileAttributes.class)
                .creationTime()
                .to(TimeUnit.NANOSECONDS);
        return mark.resolveSibling(PREFIX + Files.getAttribute(mark, "unix:ino") + "-" + birthNanos);
    }
}
