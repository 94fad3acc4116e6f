package org.reachline.catalog.disk;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/**
 * Tells the copies in which a node has acknowledged writes from their backups, which have the same bytes and may lack the last writes.
 *
 * <p>A copy's mark is an empty file that is named after its own inode and time of birth. No program that copies files can keep both. A
 * move or a hard link does, so a register outside the catalog's folder names the marks that are still this node's.
 */
public record Birthmarks(Path register) {
    private static final int VERSION = 1;
    private static final String PREFIX = "birthmark-";

    /** Stands for the copies of releases before 0.6.0, which wrote neither marks nor a register. */
    private static final String UNMARKED = "";

    record Own(Set<String> marks) {}

    /** Tells whether a copy holds all that this node has acknowledged in its group. */
    public boolean vouchFor(Copy copy) throws IOException {
        Set<String> own = read();
        List<Path> marks = marksOf(copy);
        for (Path mark : marks) {
            String name = rightName(mark);
            if (!mark.endsWith(name) || !own.contains(name)) {
                return false;
            }
        }
        return !marks.isEmpty() || (own.contains(UNMARKED) && !wasCopiedWithItsDate(copy.labelFile()));
    }

    /** Tells whether the register was cleared, as in a data folder that was emptied for a restore. A damaged one was not. */
    public boolean wereCleared() throws IOException {
        return readIfIntact().filter(Set::isEmpty).isPresent();
    }

    /** Returns when the register last changed. A data folder's first one has the date at which that was filled. */
    public long changedAtMillis() throws IOException {
        return Files.getLastModifiedTime(register).toMillis();
    }

    /** That is so of a data folder which only earlier releases have used. */
    public boolean hasNoRegister() throws IOException {
        return !Folders.exists(register);
    }

    /** Marks a seed. The copy that it was made from still counts, since the founding may break. */
    public void add(Copy seed) throws IOException {
        var _ = mark(seed);
    }

    /** Marks a copy anew, and disowns every other, and every earlier state of this one. */
    public void keepOnly(Copy copy) throws IOException {
        write(Set.of(mark(copy)));
    }

    /** Disowns every copy so far. */
    public void clear() throws IOException {
        if (!wereCleared()) {
            write(Set.of());
        }
    }

    /** Disowns the copies of earlier releases, unless this one has used the data folder already. */
    public void ruleOutUpgrade() throws IOException {
        if (hasNoRegister()) {
            FileTime filled = Files.getLastModifiedTime(register.resolveSibling("."));
            clear();
            Files.setLastModifiedTime(register, filled);
        }
    }

    /** In this order, a crash leaves no mark in the copy that the register lacks. */
    private String mark(Copy copy) throws IOException {
        List<Path> earlier = marksOf(copy);
        Path draft = copy.folder().resolve("new-birthmark");
        Files.deleteIfExists(draft);
        String name = rightName(Files.createFile(draft));
        write(Sets.union(read(), Set.of(name)));
        Files.move(draft, draft.resolveSibling(name), StandardCopyOption.ATOMIC_MOVE);
        for (Path mark : earlier) {
            Files.delete(mark);
        }
        DurableFiles.sync(copy.folder());
        return name;
    }

    private Set<String> read() throws IOException {
        return readIfIntact().orElse(Set.of());
    }

    private Optional<Set<String>> readIfIntact() throws IOException {
        return Folders.exists(register)
                ? DoubledFile.read(register, VERSION)
                        .map(body -> Cbor.read(body, Own.class).marks())
                : Optional.of(Set.of(UNMARKED));
    }

    /** A backup of hard links keeps both the marks and the register that is replaced here, so that one is emptied. */
    private void write(Set<String> marks) throws IOException {
        if (Folders.exists(register) && (int) Files.getAttribute(register, "unix:nlink") > 1) {
            try (FileChannel shared = FileChannel.open(register, StandardOpenOption.WRITE)) {
                replace(marks);
                shared.truncate(0).force(true);
            }
        } else {
            replace(marks);
        }
    }

    private void replace(Set<String> marks) throws IOException {
        DoubledFile.write(register, VERSION, Cbor.write(new Own(marks)));
    }

    private static List<Path> marksOf(Copy copy) throws IOException {
        return MoreFiles.listFiles(copy.folder()).stream()
                .filter(file -> file.getFileName().toString().startsWith(PREFIX))
                .toList();
    }

    /** No original was last changed before its birth. */
    private static boolean wasCopiedWithItsDate(Path file) throws IOException {
        if (!Folders.exists(file)) {
            return false;
        }
        BasicFileAttributes times = Files.readAttributes(file, BasicFileAttributes.class);
        return times.lastModifiedTime().compareTo(times.creationTime()) < 0;
    }

    private static String rightName(Path mark) throws IOException {
        long birthNanos = Files.readAttributes(mark, BasicFileAttributes.class)
                .creationTime()
                .to(TimeUnit.NANOSECONDS);
        return PREFIX + Files.getAttribute(mark, "unix:ino") + "-" + birthNanos;
    }
}
