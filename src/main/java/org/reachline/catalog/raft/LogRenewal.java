package org.reachline.catalog.raft;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.Watermark;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/**
 * Leaves a log that Ratis can open as it is: sound, without a gap, and durable. It cuts only an end that a crash has
 * torn. After a crash or an error at any step, the next start finds the same end.
 *
 * <p>Every file that is kept is written anew. After a failed sync, Linux keeps the bytes in its cache and reports every
 * later sync as done, so what a start reads need not be on the disk.
 *
 * <p>Every file is also closed. Ratis deletes an open one whose length it cannot get.
 */
final class LogRenewal {
    private LogRenewal() {}

    /** Returns where the log ends. Throws {@link DamageException}, and changes nothing, if it has any other damage. */
    static Position renew(Path folder, Position snapshot, Watermark watermark) throws IOException {
        LogFiles log = LogFiles.read(folder, snapshot, SegmentFile::read);
        if (log.skipsDamage() || log.fallsShortOf(watermark.position())) {
            throw new DamageException("the log in " + folder + " is damaged");
        }
        for (Path file : Folders.list(folder)) {
            if (file.toString().endsWith(DurableFiles.PARTIAL_SUFFIX)) {
                Files.delete(file);
            }
        }
        for (SegmentFile file : Iterables.concat(log.covered(), log.dropped().reversed())) {
            Files.delete(file.path());
            DurableFiles.sync(folder);
        }
        for (LogFiles.Kept kept : log.kept()) {
            SegmentFile file = kept.file();
            SegmentFile.Contents contents = kept.requireSame(file.read());
            DurableFiles.write(file.path(), Arrays.copyOf(contents.bytes().array(), contents.soundLength()));
            if (file.last() != kept.end().index()) {
                Files.move(file.path(), file.closedAt(kept.end().index()), StandardCopyOption.ATOMIC_MOVE);
                DurableFiles.sync(folder);
            }
        }
        return log.end();
    }
}
