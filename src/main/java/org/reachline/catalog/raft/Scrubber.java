package org.reachline.catalog.raft;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.ReadFailure;

/**
 * Checks a running member's files, so that rot is found while other members have a sound copy. Each turn takes the log,
 * the label and one file of the snapshot. For one thread.
 */
final class Scrubber {
    /** Further looks rule out a read that failed once, and files that Ratis renamed or purged meanwhile. */
    private static final int LOOKS = 5;

    private final Copy copy;
    private final Path logFolder;
    private final TableMachine machine;
    private final LongSupplier lastSettledIndex;
    private final Duration pause;
    private final Stopwatch sinceTurn = Stopwatch.createStarted();
    private int turns;

    /** Entries up to the last settled index are written and committed, so Ratis no longer changes them. */
    Scrubber(Copy copy, Path logFolder, TableMachine machine, LongSupplier lastSettledIndex, Duration pause) {
        this.copy = copy;
        this.logFolder = logFolder;
        this.machine = machine;
        this.lastSettledIndex = lastSettledIndex;
        this.pause = pause;
    }

    void takeTurnIfDue() throws IOException {
        if (sinceTurn.elapsed().compareTo(pause) < 0) {
            return;
        }
        sinceTurn.reset().start();
        if (!isLogSound()) {
            machine.abandonLog("its log in " + logFolder + " is damaged or cannot be read");
            return;
        }
        try {
            copy.verifyLabel();
        } catch (DamageException | ReadFailure e) {
            machine.rewriteLabel(e);
        }
        List<Path> files = machine.snapshots().files();
        if (!files.isEmpty()) {
            machine.verify(files.get(turns++ % files.size()));
        }
    }

    private boolean isLogSound() throws IOException {
        for (int look = 0; look < LOOKS; look++) {
            long settled = lastSettledIndex.getAsLong();
            try {
                LogFiles log = LogFiles.read(logFolder, machine.snapshotPosition(), SegmentFile::read);
                long end =
                        Math.max(log.end().index(), machine.snapshotPosition().index());
                if (end >= settled && !log.skipsDamage() && !log.hasDamagedCoveredFile()) {
                    return true;
                }
            } catch (ReadFailure _) {
                // It counts as a look that found damage.
            }
        }
        return false;
    }
}
