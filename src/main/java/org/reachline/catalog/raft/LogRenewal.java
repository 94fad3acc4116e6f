package org.reachline.catalog.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HexFormat;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Watermark;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.Checksum;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves a log that Ratis can open as it is: sound, without a gap, and durable. This is the only place where a log is
 * cut for damage. After a crash or an error at any step, the next start finds the same end.
 *
 * <p>Every file that is kept is written anew. After a failed sync, Linux keeps the bytes in its cache and reports every
 * later sync as done, so what a start reads need not be on the disk.
 *
 * <p>Every file is also closed. Ratis deletes an open one whose length it cannot get.
 */
final class LogRenewal {
    private static final Logger LOG = LoggerFactory.getLogger(LogRenewal.class);

    private final Copy copy;
    private final boolean lostWrites;
    private final LogFiles log;

    private LogRenewal(Copy copy, boolean lostWrites, LogFiles log) {
        this.copy = copy;
        this.lostWrites = lostWrites;
        this.log = log;
    }

    /** Returns where the log ends. */
    static Position renew(Copy copy, Path folder, Position snapshot, Watermark watermark) throws IOException {
        LogFiles log = LogFiles.read(folder, snapshot, SegmentFile::read);

        for (Path file : Folders.list(folder)) {
            if (file.toString().endsWith(DurableFiles.PARTIAL_SUFFIX)) {
                Files.delete(file);
            }
        }
        new LogRenewal(copy, watermark.position().compareTo(log.end()) > 0, log).carryOut();
        return log.end();
    }

    private void carryOut() throws IOException {
        for (SegmentFile file : log.covered()) {
            Files.delete(file.path());
        }
        for (SegmentFile file : log.dropped().reversed()) {
            SegmentFile.Contents contents = file.read();
            if (contents.hasRest() || contents.end().index() > log.end().index()) {
                noteCut(file, contents);
            }
            Files.delete(file.path());
            DurableFiles.sync(file.path().resolveSibling("."));
        }
        for (LogFiles.Kept kept : log.kept()) {
            rewrite(kept);
        }
    }

    private void rewrite(LogFiles.Kept kept) throws IOException {
        SegmentFile file = kept.file();
        Position end = kept.end();
        SegmentFile.Contents contents = kept.requireSame(file.read());
        if (contents.hasRest()) {
            noteCut(file, contents);
        }
        if (file.skipsStart()) {
            LOG.warn("{} is damaged in a part that the snapshot covers, which is dropped", file.path());
            // A start that finds both files drops the new one, and writes it again.
            DurableFiles.write(file.closedAt(end.index()), SegmentFile.bytesOf(contents.entries()));
            Files.delete(file.path());
            DurableFiles.sync(file.path().resolveSibling("."));
            return;
        }
        DurableFiles.write(file.path(), Arrays.copyOf(contents.bytes().array(), contents.soundLength()));
        if (file.last() != end.index()) {
            Files.move(file.path(), file.closedAt(end.index()), StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.sync(file.path().resolveSibling("."));
        }
    }

    /** Saves a file that is about to be cut, unless all that it loses is a write that a crash has torn. */
    private void noteCut(SegmentFile file, SegmentFile.Contents contents) throws IOException {
        if (lostWrites || log.formerIndex() > log.end().index()) {
            byte[] bytes = contents.bytes().array();
            Path saved = copy.damagedLog()
                    .resolve(file.path().getFileName() + "." + HexFormat.of().toHexDigits(Checksum.of(bytes)));
            DurableFiles.write(saved, bytes);
            LOG.warn(
                    "The log is damaged after entry {}, and is cut there. Saved {}",
                    log.end().index(),
                    saved);
        } else {
            LOG.warn("The end of {} is torn or damaged, and is dropped", file.path());
        }
    }
}
