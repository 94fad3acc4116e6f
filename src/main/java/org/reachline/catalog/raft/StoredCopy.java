package org.reachline.catalog.raft;

import com.google.common.collect.Ordering;
import java.io.IOException;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;

/**
 * A copy as it was read without Ratis. Reading writes nothing, so it works on a full disk.
 *
 * @param table after all entries that lie before the first that is damaged or cannot be read, committed or not
 */
public record StoredCopy(Table table, CopySummary summary) {
    private static final int SAMPLED_JOBS = 64;

    /** Does not check the files of values. Throws {@link DamageException} if the snapshot's index is damaged, or may be another group's. */
    public static StoredCopy read(Copy copy, GroupId group) throws IOException {
        if (copy.isMixed()) {
            throw new DamageException(copy.folder() + " holds files of two copies of the catalog");
        }
        try {
            return read(copy, group, SegmentFile::read, CopySummary.Condition.READ);
        } catch (ReadFailure _) {
            return read(copy, group, SegmentFile::salvage, CopySummary.Condition.PARTLY_READ);
        }
    }

    /** Checks all files of the snapshot too. Throws only for an error that says nothing of the copy. */
    public static CopySummary inspect(Copy copy, GroupId group) throws IOException {
        try {
            StoredCopy stored = read(copy, group);
            stored.table.verifyFiles();
            return stored.summary;
        } catch (DamageException | ReadFailure _) {
            return CopySummary.unusable(group, copy.readWatermark().position());
        }
    }

    private static StoredCopy read(Copy copy, GroupId group, LogFiles.Reader reader, CopySummary.Condition condition)
            throws IOException {
        Table table = copy.snapshots().read();
        Position snapshot = table.position();
        LogReplay replay = new LogReplay(table);
        LogFiles log = LogFiles.read(copy.logFiles(), snapshot, reader);
        for (LogFiles.Kept kept : log.kept()) {
            for (LogEntryProto entry :
                    kept.requireSame(reader.read(kept.file())).entries()) {
                if (entry.getIndex() > snapshot.index()) {
                    replay.apply(entry);
                }
            }
        }
        // A founded group has no mark until its first write. Only early releases wrote without one.
        Position acknowledged = copy.readWatermark().expected(log.end(), group.random() == 0 ? log.formerIndex() : -1);

        return new StoredCopy(
                table,
                new CopySummary(
                        group,
                        snapshot.equals(Position.NONE) ? CopySummary.Condition.UNUSABLE : condition,
                        condition == CopySummary.Condition.READ && !log.fallsShortOf(acknowledged),
                        log.ragged(),
                        log.end(),
                        acknowledged,
                        table.digest(),
                        table.changedAtMillis(),
                        table.bytes(),
                        Set.copyOf(Ordering.natural()
                                .leastOf(
                                        table.fingerprints(CopySummary.JOB_PREFIX)
                                                .values(),
                                        SAMPLED_JOBS)),
                        appointmentsIn(table)));
    }

    /** A damaged value must not hide the rest of the table. */
    static @Nullable Appointments appointmentsIn(Table table) {
        try {
            return table.get(Appointments.KEY).map(Appointments::read).orElse(null);
        } catch (IOException _) {
            return Appointments.UNKNOWN;
        }
    }
}
