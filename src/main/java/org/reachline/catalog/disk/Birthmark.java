package org.reachline.catalog.disk;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.reachline.platform.store.DurableFiles;

/**
 * Tells the folder in which a member has acknowledged writes from a backup of it, which has the same bytes and may lack the last writes.
 * The mark is an empty file that is named after its own inode and time of birth. No program that copies files can keep both.
 */
public record Birthmark(Copy copy) {
    private static final String PREFIX = "birthmark-";
    private static final FileTime VOID = FileTime.fromMillis(0);

    public boolean isGenuine() throws IOException {
        List<Path> marks = marks();
        for (Path mark : marks) {
            if (!mark.equals(rightName(mark)) || Files.getLastModifiedTime(mark).equals(VOID)) {
                return false;
            }
        }
        return !marks.isEmpty();
    }

    /** Notes that this folder holds all that its member has acknowledged in its group. */
    public void renew() throws IOException {
        Path draft = copy.folder().resolve("new-birthmark");
        Files.deleteIfExists(draft);
        Path fresh = Files.move(Files.createFile(draft), rightName(draft), StandardCopyOption.ATOMIC_MOVE);
        for (Path mark : marks()) {
            if (!mark.equals(fresh)) {
                Files.delete(Files.setLastModifiedTime(mark, VOID));
            }
        }
        DurableFiles.sync(copy.folder());
    }

    /** Notes that later writes are elsewhere. That reaches a backup made of hard links too, which shares the mark. */
    public void revoke() throws IOException {
        for (Path mark : marks()) {
            Files.setLastModifiedTime(mark, VOID);
        }
    }

    public boolean isAbsent() throws IOException {
        return marks().isEmpty();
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
