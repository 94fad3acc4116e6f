package org.reachline.catalog.disk;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/**
 * The last write that a copy knows to be committed. It tells a log that has lost acknowledged entries from one whose
 * end a crash tore before it was acknowledged. Thread-safe.
 *
 * <p>The mark is the name of an empty file, so it cannot be torn: {@code acknowledged-TERM-INDEX}, or {@code
 * lost-TERM-INDEX} while the log lacks that write. It is raised after the write is committed and is not synced itself:
 * a power cut may leave it too low, never too high.
 *
 * <p>The first form of the name has no term, and shows a loss by the folder of damaged files beside it.
 */
public final class Watermark {
    private static final Pattern NAME = Pattern.compile("(acknowledged|lost)-(?:(\\d{1,18})-)?(\\d{1,18})");

    private final Path folder;
    private Path file;
    private volatile Position mark = Position.NONE;
    private boolean lost;

    Watermark(Copy copy) throws IOException {
        folder = copy.folder();
        file = file(mark, false);
        for (Path entry : MoreFiles.listFiles(folder)) {
            Matcher name = NAME.matcher(entry.getFileName().toString());
            if (name.matches()) {
                boolean hasTerm = name.group(2) != null;
                var found = new Position(hasTerm ? Long.parseLong(name.group(2)) : 0, Long.parseLong(name.group(3)));
                if (found.compareTo(mark) > 0) {
                    file = entry;
                    mark = found;
                    lost = hasTerm ? name.group(1).equals("lost") : Folders.exists(copy.damagedLog());
                }
            }
        }
    }

    /** Never waits for the disk. */
    public Position position() {
        return mark;
    }

    /** Tells whether this copy's log has lost the marked write, and has not got it back from another member. */
    public synchronized boolean showsLoss() {
        return lost;
    }

    /** Notes a committed write that this copy holds. */
    public synchronized void raise(Position committed) throws IOException {
        if (committed.compareTo(mark) > 0 || (lost && committed.equals(mark))) {
            move(committed, false);
        }
    }

    /**
     * Notes durably whether the sound part of the log lacks the marked write.
     *
     * @param formerIndex how far the log's files show that it once went, which stands in for a mark that was never set
     */
    public synchronized void compare(Position logEnd, long formerIndex) throws IOException {
        boolean unset = mark.equals(Position.NONE);
        Position wanted = mark;
        if (mark.term() == 0) {
            long index = Math.max(unset ? formerIndex : mark.index(), lost ? logEnd.index() + 1 : -1);
            // The term is unknown. This one keeps the order of the two indexes, and is never too high.
            wanted = new Position(index >= logEnd.index() ? logEnd.term() : 0, index);
        }
        boolean falls = wanted.compareTo(logEnd) > 0;
        if (falls || !unset) {
            move(wanted, lost || falls);
            DurableFiles.sync(folder);
        }
    }

    private void move(Position target, boolean isLost) throws IOException {
        Path renamed = file(target, isLost);
        try {
            Files.move(file, renamed, StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException firstMark) {
            Files.write(renamed, new byte[0]);
        }
        file = renamed;
        mark = target;
        lost = isLost;
    }

    private Path file(Position position, boolean isLost) {
        return folder.resolve((isLost ? "lost-" : "acknowledged-") + position.term() + "-" + position.index());
    }
}
