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
import org.reachline.platform.store.Folders;

/**
 * The last write that a copy knows to be committed. It tells a log that has lost acknowledged entries from one whose
 * end a crash tore before it was acknowledged. Thread-safe.
 *
 * <p>The mark is the name of an empty file, so it cannot be torn: {@code acknowledged-TERM-INDEX}.
 * It is raised after the write is committed and is not synced itself:
 * a power cut may leave it too low, never too high.
 *
 * <p>Earlier releases began the name with {@code lost} while the log lacked that write. The first had no term in it, and
 * showed a loss by the folder of damaged files beside it.
 */
public final class Watermark {
    private static final Pattern NAME = Pattern.compile("(acknowledged|lost)-(?:(\\d{1,18})-)?(\\d{1,18})");

    private final Path folder;
    private Path file;
    private volatile Position mark = Position.NONE;
    private boolean lostWithoutTerm;

    Watermark(Copy copy) throws IOException {
        folder = copy.folder();
        file = file(mark);
        for (Path entry : MoreFiles.listFiles(folder)) {
            Matcher name = NAME.matcher(entry.getFileName().toString());
            if (name.matches()) {
                boolean hasTerm = name.group(2) != null;
                var found = new Position(hasTerm ? Long.parseLong(name.group(2)) : 0, Long.parseLong(name.group(3)));
                if (found.compareTo(mark) > 0) {
                    file = entry;
                    mark = found;
                    lostWithoutTerm = !hasTerm && Folders.exists(copy.damagedLog());
                }
            }
        }
    }

    /** Never waits for the disk. */
    public Position position() {
        return mark;
    }

    /** Notes a committed write that this copy holds. */
    public synchronized void raise(Position committed) throws IOException {
        if (committed.compareTo(mark) > 0) {
            Path renamed = file(committed);
            try {
                Files.move(file, renamed, StandardCopyOption.ATOMIC_MOVE);
            } catch (NoSuchFileException firstMark) {
                Files.write(renamed, new byte[0]);
            }
            file = renamed;
            mark = committed;
        }
    }

    /**
     * Returns how far a log should reach whose sound part ends at a position.
     *
     * @param formerIndex how far the log's files show that it once went, which stands in for a mark that was never set
     */
    public Position expected(Position logEnd, long formerIndex) {
        Position marked = mark;
        if (marked.term() > 0) {
            return marked;
        }
        long index = Math.max(
                marked.equals(Position.NONE) ? formerIndex : marked.index(), lostWithoutTerm ? logEnd.index() + 1 : -1);
        // The term is unknown. This one keeps the order of the two indexes, and is never too high.
        return index > logEnd.index() ? new Position(logEnd.term(), index) : marked;
    }

    private Path file(Position position) {
        return folder.resolve("acknowledged-" + position.term() + "-" + position.index());
    }
}
