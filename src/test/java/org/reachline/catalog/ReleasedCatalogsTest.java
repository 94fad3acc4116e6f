package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.catalog.TestGroup.await;
import static org.reachline.catalog.TestGroup.awaitTrue;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.store.Folders;
import org.reachline.testing.MemoryNetwork;
import org.reachline.testing.ReleasedFiles;

/** The first start on the catalog of a released version, which converts it. */
class ReleasedCatalogsTest {
    private static final MemberTuning HASTY =
            new MemberTuning(Duration.ofMillis(50), MemberTuning.DEFAULT.snapshotAfterBytes());

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "1d06273.zip, node/catalog",
        "db93b1b-catalog.zip, catalog",
        "6543d02-catalog.zip, catalog",
        "4f94e73-catalog.zip, catalog",
        "22f48e5-catalog.zip, catalog"
    })
    void aPowerCutAtAnySyncOfItLosesNothing(String archive, String entry) throws IOException {
        try (FaultyDisks disks =
                new FaultyDisks(Files.createDirectory(root.resolve("disks")), new SplittableRandom(1))) {
            Map<String, ByteBuffer> whole = contentsOf(unpack(archive, "whole").resolve(entry));
            assertThat(whole).isNotEmpty();

            boolean converted = false;
            for (int syncs = 0; !converted; syncs++) {
                String disk = "cut-after-" + syncs;
                Path folder = unpack(archive, disk).resolve(entry);
                int errors = disks.errors();
                disks.failAfterSyncs(disk, syncs);
                CatalogMember member = start(folder);
                awaitTrue(() -> disks.errors() > errors || member.caughtUp());
                converted = member.caughtUp();
                disks.cutPower(List.of(disk), () -> stop(member));

                assertThat(contentsOf(folder)).as(disk).isEqualTo(whole);
            }
        }
    }

    @Test
    void oneThatWasCopiedWaitsForTheOperator() throws IOException {
        ReleasedFiles.unpack("22f48e5-catalog.zip", root);
        Path folder = root.resolve("catalog");
        Copy copy = new CatalogFolder(folder).current().getFirst();
        for (Path file : Folders.list(copy.folder())) {
            Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
        }
        Group group = copy.readLabel(TestGroup.listing(List.of())).roster().group();
        try (MemoryNetwork network = new MemoryNetwork();
                CatalogMember member = start(folder, network)) {
            CatalogAdmin admin = TestGroup.promptAdmin(network.join("operator"), TestGroup.listing(group.members()));

            awaitTrue(() -> admin.awaitsRecovery() || member.lead().isPresent());

            assertThat(member.lead()).isEmpty();
        }
    }

    /** The files are written elsewhere, so that they count as synced. */
    private Path unpack(String archive, String disk) throws IOException {
        Path folder = Files.createDirectory(root.resolve(disk));
        ReleasedFiles.unpack(archive, folder);
        return Files.move(folder, root.resolve("disks").resolve(disk));
    }

    private static Map<String, ByteBuffer> contentsOf(Path folder) throws IOException {
        CatalogMember member = start(folder);
        try {
            // Unpacked files are a restore, which leaves a mark under a random name. No release wrote such a key.
            Map<String, byte[]> released =
                    Maps.filterKeys(await(member::lead).scan(""), key -> !key.startsWith("catalog/gap/"));
            return Map.copyOf(Maps.transformValues(released, ByteBuffer::wrap));
        } finally {
            stop(member);
        }
    }

    private static CatalogMember start(Path folder) throws IOException {
        return start(folder, new MemoryNetwork());
    }

    private static CatalogMember start(Path folder, MemoryNetwork network) throws IOException {
        Copy copy = new CatalogFolder(folder).current().stream().findAny().orElseGet(() -> shelved(folder));
        Group group = copy.readLabel(TestGroup.listing(List.of())).roster().group();
        return CatalogMember.start(
                network.join(group.members().getFirst()),
                folder,
                TestGroup.listing(group.members()),
                HASTY,
                Optional.empty());
    }

    /** A cut may fall between the old copy's move and the new one's. */
    private static Copy shelved(Path folder) {
        try {
            return new CatalogFolder(folder).shelved().getFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void stop(CatalogMember member) {
        TestGroup.killLogWriter("node-1");
        member.close();
    }
}
