package org.reachline.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;

/** Reads a copy without Ratis. */
public record StoredCopy(Peer self, Copy copy, Roster roster, Listing listing) {
    /** Returns what a run that started from this copy would answer before it is admitted. Writes nothing. */
    public MemberStanding standing() throws IOException {
        return standing(copy.snapshots().position(), SegmentFile::read);
    }

    /** Returns how far {@link #salvage} would get. Throws unless the snapshot is whole, or its spare mends it. */
    public MemberStanding salvageable() throws IOException {
        SpareKeeper spare = new SpareKeeper(copy, () -> roster.group().names().equals(List.of(self.name())));
        return standing(spare.open(copy.snapshots()::open).table().position(), SegmentFile::salvage);
    }

    /** Returns the table after all entries that lie before the first that is damaged or cannot be read. */
    public Table salvage() throws IOException {
        LogReplay replay = new LogReplay(copy.snapshots().open().table());
        Position snapshot = replay.table().position();
        for (LogFiles.Kept kept :
                LogFiles.read(files(), snapshot, SegmentFile::salvage).kept()) {
            for (LogEntryProto entry : kept.requireSame(kept.file().salvage()).entries()) {
                if (entry.getIndex() > snapshot.index()) {
                    replay.apply(entry);
                }
            }
        }
        return replay.table();
    }

    /** Lists the files of the snapshot and of the log, which are all that {@link #salvage} needs. */
    public List<Path> contentFiles() throws IOException {
        return Stream.concat(
                        Folders.list(copy.snapshots().folder()).stream(),
                        LogFiles.listPresent(files()).stream().map(SegmentFile::path))
                .toList();
    }

    private MemberStanding standing(Position snapshot, LogFiles.Reader reader) throws IOException {
        LogFiles log = LogFiles.read(files(), snapshot, reader);
        Group group = roster.group();
        for (MemberEntry entry : log.memberEntries(group.generation(), reader)) {
            if (entry.position().compareTo(roster.since()) > 0) {
                group = entry.members();
            }
        }
        long term = MetaFiles.term(files(), log.end().term());
        Position acknowledged = copy.readWatermark().position();
        return new MemberStanding(
                self, roster, group, null, roster.strangers(listing), term, log.end(), acknowledged, false, false);
    }

    Path files() {
        return RaftServers.files(copy, roster.group());
    }
}
