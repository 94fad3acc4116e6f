package org.reachline.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.protocol.Position;
import org.reachline.store.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the log's files before Ratis opens them. Ratis reports damage with exceptions of any kind. It would also
 * accept a log that ends before its snapshot, append after the gap, and refuse the result at the next start.
 */
final class LogFiles {
    private static final Logger LOG = LoggerFactory.getLogger(LogFiles.class);
    private static final String OPEN_PREFIX = "log_inprogress_";
    private static final String CLOSED_PREFIX = "log_";

    private LogFiles() {}

    /**
     * Deletes the files that the snapshot covers, and returns where the log ends. Throws {@link DamageException} unless
     * the other files continue the snapshot, and are whole but for the end of the last.
     */
    static Position inspect(Path folder, Position snapshot) throws IOException {
        Position end = snapshot;
        for (LogSegmentPath segment : segments(folder)) {
            Path file = segment.getPath();
            String name = file.getFileName().toString();
            boolean open = name.startsWith(OPEN_PREFIX);
            List<String> bounds =
                    Splitter.on('-').splitToList(name.substring((open ? OPEN_PREFIX : CLOSED_PREFIX).length()));
            Position sound = lastSoundEntry(segment);
            long last = open ? sound.index() : Long.parseLong(bounds.getLast());
            if (last <= snapshot.index()) {
                Files.delete(file);
            } else if (Long.parseLong(bounds.getFirst()) > end.index() + 1 || sound.index() != last) {
                throw new DamageException("entries in or before " + file + " are missing");
            } else {
                // Ratis takes all that it reads for synced, but a killed process leaves its last writes in the cache.
                DurableFiles.sync(file);
                end = sound;
            }
        }
        return end;
    }

    /** Lists the log's files and, unlike Ratis's own listing, deletes no empty one. */
    static List<Path> list(Path folder) throws IOException {
        return MoreFiles.listFiles(folder).stream()
                .filter(file -> file.getFileName().toString().startsWith(CLOSED_PREFIX) && Files.isRegularFile(file))
                .toList();
    }

    private static List<LogSegmentPath> segments(Path folder) throws IOException {
        List<Path> files = Files.isDirectory(folder) ? MoreFiles.listFiles(folder) : List.of();
        return files.stream()
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                .toList();
    }

    private static Position lastSoundEntry(LogSegmentPath segment) throws IOException {
        var last = new AtomicReference<>(Position.NONE);
        try {
            if (Files.isRegularFile(segment.getPath())) {
                LogSegment.readSegmentFile(
                        segment.getPath().toFile(),
                        segment.getStartEnd(),
                        SizeInBytes.valueOf(RaftSettings.MESSAGE_BYTES),
                        RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
                        null,
                        entry -> last.set(new Position(entry.getTerm(), entry.getIndex())));
            }
        } catch (FileSystemException cannotOpen) {
            throw cannotOpen;
        } catch (IOException e) {
            LOG.warn("The end of {} is torn or damaged, and is dropped: {}", segment.getPath(), e.getMessage());
        }
        return requireNonNull(last.get());
    }
}
