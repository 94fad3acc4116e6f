package org.reachline.catalog.raft;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.reachline.catalog.disk.Changes;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Cbor;

/**
 * All that can be read of a copy, for a merge. It has the writes behind any damage too, and those of a log whose snapshot
 * is lost, so no group may start from it. Reading writes nothing.
 *
 * @param whole whether nothing shows that the copy has held more
 */
public record Salvage(Table table, boolean whole) {

    /** Is in the table unless the copy is whole. */
    public static final String INCOMPLETE = "catalog/incomplete";

    /** Has the copy's {@link Extent}, if it knew any write to be committed. */
    public static final String ACKNOWLEDGED = "catalog/acknowledged";

    /** How far the committed writes of a list's catalog went. */
    public record Extent(Roster list, Reach reach) {}

    public static Salvage of(Copy copy, CopyLabel label) throws IOException {
        Salvage found = read(copy, label.group());
        Position mark = copy.readWatermark().position();
        if (mark.index() > Position.SEED_INDEX) {
            long changedAtMillis = found.table.changedAtMillis();
            byte[] extent = Cbor.write(new Extent(label.roster(), new Reach(label.group(), mark, changedAtMillis)));
            found.table.apply(Changes.encode(Map.of(ACKNOWLEDGED, extent), Set.of()), changedAtMillis);
        }
        return found;
    }

    private static Salvage read(Copy copy, GroupId group) throws IOException {
        StoredCopy stored;
        try {
            stored = StoredCopy.read(copy, group);
        } catch (DamageException | ReadFailure lostIndex) {
            return withRestOfLog(copy, copy.snapshots().newTable(Position.NONE, 0), Position.NONE, false);
        }
        CopySummary summary = stored.summary();
        boolean whole =
                summary.intact() && !(summary.condition() == CopySummary.Condition.UNUSABLE && copy.holdsData());
        return withRestOfLog(copy, stored.table(), summary.last(), whole);
    }

    private static Salvage withRestOfLog(Copy copy, Table table, Position applied, boolean wholeSoFar)
            throws IOException {

        boolean whole = wholeSoFar;
        List<LogPart> parts = new ArrayList<>();
        Position previous = Position.NONE;
        for (SegmentFile file : LogFiles.listPresent(copy.logFiles())) {
            for (LogEntryProto entry : file.soundEntries()) {
                if (!previous.equals(new Position(entry.getTerm(), entry.getIndex() - 1))) {
                    parts.clear();
                }
                previous = new Position(entry.getTerm(), entry.getIndex());
                boolean behindDamage = entry.getIndex() > applied.index();
                whole &= !behindDamage;
                LogPart.inEffect(entry).ifPresent(parts::add);
                if (!parts.isEmpty() && parts.getLast().last()) {
                    if (behindDamage) {
                        take(parts, table);
                    }
                    parts.clear();
                }
            }
        }
        if (!whole) {
            table.apply(Changes.encode(Map.of(INCOMPLETE, new byte[0]), Set.of()), table.changedAtMillis());
        }
        return new Salvage(table, whole);
    }

    /** Leaves out the rest of a write whose first parts are lost. */
    private static void take(List<LogPart> parts, Table table) throws IOException {
        byte[] changes =
                ByteString.copyFrom(Lists.transform(parts, LogPart::changes)).toByteArray();
        if (Changes.areWhole(changes)) {
            table.apply(changes, parts.getLast().madeAtMillis());
        }
    }
}
