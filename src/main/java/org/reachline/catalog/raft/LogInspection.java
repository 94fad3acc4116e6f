package org.reachline.catalog.raft;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.reachline.catalog.disk.DamageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the log's files before Ratis opens them. Ratis would accept a log that ends before its snapshot, append after
 * the gap, and refuse the result at the next start.
 */
final class LogInspection {
    private static final Logger LOG = LoggerFactory.getLogger(LogInspection.class);
    private static final String OPEN_PREFIX = "log_inprogress_";
    private static final String CLOSED_PREFIX = "log_";

    private LogInspection() {}

    /** Deletes the files that the snapshot covers. Throws unless the rest continue it, whole but for the last one's end. */
    static void run(RaftStorage storage, long snapshotIndex) throws IOException {
        long next = snapshotIndex + 1;
        for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
            Path file = segment.getPath();
            String name = file.getFileName().toString();
            boolean open = name.startsWith(OPEN_PREFIX);
            List<String> bounds =
                    Splitter.on('-').splitToList(name.substring((open ? OPEN_PREFIX : CLOSED_PREFIX).length()));
            long first = Long.parseLong(bounds.getFirst());
            long lastSound = first + soundEntries(segment) - 1;
            long last = open ? lastSound : Long.parseLong(bounds.getLast());
            if (last <= snapshotIndex || last < first) {
                Files.delete(file);
            } else if (first > next || lastSound != last) {
                throw new DamageException("entries before " + (first > next ? first : last + 1) + " are missing");
            } else {
                next = last + 1;
            }
        }
    }

    private static int soundEntries(LogSegmentPath segment) throws IOException {
        if (!Files.isRegularFile(segment.getPath())) {
            return 0;
        }
        AtomicInteger count = new AtomicInteger();
        try {
            LogSegment.readSegmentFile(
                    segment.getPath().toFile(),
                    segment.getStartEnd(),
                    SizeInBytes.valueOf(RaftSettings.MESSAGE_BYTES),
                    RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
                    null,
                    _ -> count.incrementAndGet());
        } catch (FileSystemException cannotOpen) {
            throw cannotOpen;
        } catch (IOException e) {
            LOG.warn("Only the first {} entries of {} are sound: {}", count, segment.getPath(), e.getMessage());
        }
        return count.get();
    }
}
