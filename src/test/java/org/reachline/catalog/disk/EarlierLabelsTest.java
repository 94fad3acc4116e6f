package org.reachline.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReleasedFiles;

class EarlierLabelsTest {
    private static final Peer MEMBER = new Peer("node-1", "127.0.0.1", 25851, "vm");
    private static final long SECOND = Instant.parse("2026-06-01T00:00:00Z").getEpochSecond();

    @TempDir
    Path folder;

    /** Up to 0.3.0 a recovery's generation was its second and 1,000. In 0.4.0 its high bits were the second of 2026. */
    @Test
    void generationsOfAllReleasesBecomeTheirMilliseconds() {
        long packed = ((SECOND - Instant.parse("2026-01-01T00:00:00Z").getEpochSecond()) << 33) + 12_345;
        assertThat(EarlierLabels.groupOf(SECOND + 1000).serial()).isEqualTo(SECOND * 1000);
        assertThat(EarlierLabels.groupOf(packed).serial()).isEqualTo(SECOND * 1000);
        assertThat(EarlierLabels.groupOf(1).serial()).isOne();
    }

    @Test
    void aReleasedCopyIsPresumedToBeOfAFileThatNamesItAndWaitsForALargerOne() throws IOException {
        Listing listing = new Listing("own", List.of(MEMBER, peer("other")));
        Roster list = releasedList(listing);
        assertThat(list.group().members()).containsExactly(MEMBER);
        assertThat(listing.trustIn(list)).isEqualTo(Listing.Trust.PRESUMED);
        assertThat(list.hasSeen(peer("other"))).isFalse();
    }

    @Test
    void aReleasedCopyIsForeignToAClusterThatNeverHadItsMembers() throws IOException {
        Listing listing = new Listing("another", List.of(peer("other")));
        Roster others = Roster.first(new Group(listing.members())).knownBy(Set.of("another"));
        Roster list = releasedList(listing);
        assertThat(listing.trustIn(list)).isEqualTo(Listing.Trust.FOREIGN);
        assertThat(others.owns(list)).isFalse();
        assertThat(others.having(List.of(MEMBER)).owns(list)).isTrue();
    }

    private Roster releasedList(Listing listing) throws IOException {
        ReleasedFiles.unpack(folder);
        return new CatalogFolder(folder.resolve("node/catalog"))
                .current()
                .getFirst()
                .readLabel(listing)
                .roster();
    }
}
