package org.reachline.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.Folders;

/**
 * The log's files as they were read, sorted by what is to become of them. Reading changes nothing.
 *
 * @param covered the files that hold nothing beyond the snapshot
 * @param kept the files that continue the snapshot; the first may begin, and the last may end in damage
 * @param dropped the files from the first gap or damage on that add no entry
 * @param end the last entry before any gap or damage, or else the snapshot's
 * @param formerIndex how far the files' names show that the log once went
 * @param ragged whether a file that was read has more than its sound entries
 */
record LogFiles(
        List<SegmentFile> covered,
        List<Kept> kept,
        List<SegmentFile> dropped,
        Position end,
        long formerIndex,
        boolean ragged) {
    /** A file, and its last sound entry. */
    record Kept(SegmentFile file, Position end) {
        /** Passes on what a second read of the file gave. */
        SegmentFile.Contents requireSame(SegmentFile.Contents contents) throws IOException {
            if (!contents.end().equals(end)) {
                throw new IOException(file.path() + " has changed between two reads");
            }
            return contents;
        }
    }

    interface Reader {
        SegmentFile.Contents read(SegmentFile file) throws IOException;
    }

    static LogFiles read(Path folder, Position snapshot, Reader reader) throws IOException {
        List<SegmentFile> covered = new ArrayList<>();
        List<Kept> kept = new ArrayList<>();
        List<SegmentFile> dropped = new ArrayList<>();
        Position end = snapshot;
        long formerIndex = snapshot.index();
        boolean ragged = false;
        for (SegmentFile file : list(folder)) {
            formerIndex = Math.max(formerIndex, file.isOpen() ? file.first() - 1 : file.last());
            boolean follows = kept.isEmpty() ? file.first() <= end.index() + 1 : file.first() == end.index() + 1;
            if (file.last() <= snapshot.index()) {
                covered.add(file);
                continue;
            }
            Position sound = Position.NONE;
            if (follows) {
                SegmentFile.Contents contents = reader.read(file);
                sound = contents.end();
                ragged |= contents.isRagged();
            }
            Optional<Kept> part = Optional.empty();
            if (sound.index() > end.index()) {
                part = Optional.of(new Kept(file, sound));
            } else if (kept.isEmpty() && file.first() <= snapshot.index() && sound.index() < snapshot.index()) {
                part = behind(snapshot, file, reader);
            }
            if (part.isPresent()) {
                kept.add(part.get());
                end = part.get().end();
            } else {
                dropped.add(file);
            }
        }
        return new LogFiles(covered, kept, dropped, end, formerIndex, ragged);
    }

    /** Returns the entries of a file that continue the snapshot, if only damage that the snapshot covers hides them. */
    private static Optional<Kept> behind(Position snapshot, SegmentFile file, Reader reader) throws IOException {
        SegmentFile rest = file.from(snapshot.index() + 1);
        SegmentFile.Contents contents = reader.read(rest);
        boolean continues =
                !contents.entries().isEmpty() && contents.entries().getFirst().getTerm() >= snapshot.term();
        return continues ? Optional.of(new Kept(rest, contents.end())) : Optional.empty();
    }

    /** Tells whether the log has lost an acknowledged write, or entries that its files' names show. */
    boolean fallsShortOf(Position acknowledged) {
        return acknowledged.compareTo(end) > 0 || formerIndex > end.index();
    }

    /** Tells whether damage that the snapshot covers was passed over. Ratis cannot read such a file. */
    boolean skipsDamage() {
        return kept.stream().anyMatch(part -> part.file().skipsStart());
    }

    /** Reads the covered files, which a start only deletes, but from which a leader still serves members that lag. */
    boolean hasDamagedCoveredFile() throws IOException {
        for (SegmentFile file : covered) {
            if (file.read().end().index() != file.last() && Folders.exists(file.path())) {
                return true;
            }
        }
        return false;
    }

    /** Lists the log's files in order and, unlike Ratis's own listing, deletes no empty one. */
    private static List<SegmentFile> list(Path folder) throws IOException {
        return Folders.list(folder).stream()
                .flatMap(path -> SegmentFile.named(path).stream())
                .sorted(Comparator.comparingLong(SegmentFile::first).thenComparingLong(SegmentFile::last))
                .toList();
    }

    /** Like {@link #list}, without names that lead to no file. */
    static List<SegmentFile> listPresent(Path folder) throws IOException {
        List<SegmentFile> present = new ArrayList<>();
        for (SegmentFile file : list(folder)) {
            if (Folders.exists(file.path())) {
                present.add(file);
            }
        }
        return present;
    }

    /** Throws if two files claim one entry, as after a truncation that failed. Ratis ignores such a failure. */
    static void requireNoOverlap(List<SegmentFile> files) throws IOException {
        for (int i = 1; i < files.size(); i++) {
            if (files.get(i).first() <= files.get(i - 1).last()) {
                throw new IOException(files.get(i - 1).path() + " was not cut or closed");
            }
        }
    }
}
