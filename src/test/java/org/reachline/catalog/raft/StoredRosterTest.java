package org.reachline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;
import org.reachline.testing.ReleasedFiles;

/** Converts copies that have stored only their members. */
class StoredRosterTest {
    private static final Peer MEMBER = new Peer("node-1", "127.0.0.1", 25851, "vm");
    private static final Peer OTHER = MemoryNetwork.peer("other");
    private static final Position SNAPSHOT = new Position(1, 1);
    private static final Position END = new Position(2, 20);

    /** Adds b to a, elects a new leader, and removes a. */
    private static final List<MemberEntry> LOG = List.of(
            entry(2, "a", "a"),
            entry(5, "ab", "a"),
            entry(6, "ab", "ab"),
            entry(9, "ab", "ab"),
            entry(12, "ab", "ab"),
            entry(13, "b", "b"));

    @TempDir
    Path folder;

    @Test
    void theMembersDateFromTheEntryThatChangedThem() {
        assertThat(StoredRoster.since(group("a"), SNAPSHOT, LOG, END)).isEqualTo(SNAPSHOT);
        assertThat(StoredRoster.since(group("ab"), SNAPSHOT, LOG, END)).isEqualTo(new Position(2, 5));
        assertThat(StoredRoster.since(group("b"), SNAPSHOT, LOG, END)).isEqualTo(new Position(2, 13));
        assertThat(StoredRoster.since(group("b"), SNAPSHOT, List.of(), END)).isEqualTo(SNAPSHOT);
    }

    @Test
    void membersThatTheLogNeverNamesLieBeyondIt() {
        assertThat(StoredRoster.since(group("bc"), SNAPSHOT, LOG, END)).isGreaterThan(END);
    }

    @Test
    void aReleasedCopyTakesTheCertificateOfAFileThatNamesItAndKeepsIt() throws IOException {
        Copy copy = releasedCopy();

        Roster converted = new StoredRoster(copy, new Listing("own", List.of(MEMBER, OTHER))).get();

        assertThat(converted.group().members()).containsExactly(MEMBER);
        assertThat(converted.certificates()).containsExactly("own");
        assertThat(converted.hasSeen(OTHER)).as("a larger file is newer").isFalse();
        assertThat(StoredRoster.read(copy, new Listing("renewed", List.of(OTHER))))
                .isEqualTo(converted);
    }

    @Test
    void aReleasedCopyIsForeignToAClusterThatNeverHadItsMembers() throws IOException {
        Listing listing = new Listing("another", List.of(OTHER));
        Roster others = Roster.first(new Group(1, listing.members()), listing);

        Roster converted = StoredRoster.read(releasedCopy(), listing);

        assertThat(converted.sharesCatalogWith(others)).isFalse();
        assertThat(converted.sharesCatalogWith(others.having(List.of(MEMBER)))).isTrue();
    }

    private Copy releasedCopy() throws IOException {
        ReleasedFiles.unpack(folder);
        return new CatalogFolder(folder.resolve("node/catalog")).current().orElseThrow();
    }

    private static MemberEntry entry(long index, String members, String before) {
        return new MemberEntry(new Position(2, index), group(members), group(before));
    }

    private static Group group(String names) {
        return new Group(1, Stream.of(names.split("")).map(MemoryNetwork::peer).toList());
    }
}
