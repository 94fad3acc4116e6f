package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.testing.MemoryNetwork.peer;

import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.leftover.LocalPagedTable;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.Salvage;
import org.reachline.platform.store.Folders;

/** A merge gets all that any file of a copy still holds, and deletes no copy that holds more. */
class DamagedLeftoverTest {
    private static final String LARGE = "x".repeat((int) TestGroup.QUICK.snapshotAfterBytes());

    private enum Part {
        LABEL("group"),
        INDEX("snapshots/\\d+"),
        VALUES("snapshots/.*values"),
        SPARE_INDEX("spare-snapshot/\\d+"),
        SPARE_VALUES("spare-snapshot/.*values"),
        LOG("log/.*"),
        MARK("acknowledged-.*");

        final String files;

        Part(String files) {
            this.files = files;
        }
    }

    @TempDir
    static Path original;

    @TempDir
    Path root;

    @BeforeAll
    static void writeACopy() throws IOException {
        try (TestGroup group = new TestGroup(original, 1)) {
            DamageTest.putIntoSnapshot(group, "early");
            for (String key : List.of("before", "middle", "late")) {
                group.put(key, "the value of " + key);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withAnyFilesLost(boolean deleted) throws IOException {
        for (Set<Part> lost : Sets.powerSet(EnumSet.allOf(Part.class))) {
            Copy copy = shelveACopy();
            for (Path file : filesOf(copy, lost)) {
                if (deleted || !file.toString().contains("snapshot")) {
                    Files.delete(file);
                } else {
                    TestGroup.flipByte(file, 10);
                }
            }
            LocalLeftovers leftovers = leftovers();
            if (!leftovers.list().contains(copy)) {
                assertThat(lost).containsAll(EnumSet.range(Part.LABEL, Part.LOG));
                continue;
            }

            PagedTable table = new LocalPagedTable(leftovers.open(copy));

            boolean hasIndex = !lost.containsAll(Set.of(Part.INDEX, Part.SPARE_INDEX));
            if (hasIndex && !lost.containsAll(Set.of(Part.VALUES, Part.SPARE_VALUES))) {
                assertThat(table.readIfWhole("early")).as("without %s", lost).hasValue(LARGE.getBytes(UTF_8));
            }
            assertThat(table.readIfWhole("late").isPresent())
                    .as("without %s", lost)
                    .isEqualTo(!lost.contains(Part.LOG));
            boolean holdsMore = !hasIndex
                    && !filesOf(copy, EnumSet.range(Part.INDEX, Part.LOG)).isEmpty();
            leftovers.release(copy, "name");
            if (holdsMore || lost.isEmpty()) {
                assertThat(leftovers.list().contains(copy))
                        .as("it stays without %s", lost)
                        .isEqualTo(holdsMore);
            }
        }
    }

    @Test
    void aFolderWithTheLogsOfTwoGroupsIsNeverDeletedAsMerged() throws IOException {
        Copy copy = shelveACopy();
        TestGroup.copy(copy.log(copy.groupOfLog()), copy.log(new GroupId(5, 7)));

        LocalLeftovers leftovers = leftovers();
        assertThat(leftovers.open(copy).sizes("")).containsKeys("late", Salvage.INCOMPLETE);
        leftovers.release(copy, "name");

        assertThat(leftovers.list()).containsExactly(copy);
    }

    @Test
    void theWritesBehindDamageAreMergedAndTheCopyStaysThoughItsMarkIsLost() throws IOException {
        Copy copy = shelveACopy();
        for (Path file : filesOf(copy, Set.of(Part.LOG))) {
            int at = Bytes.indexOf(Files.readAllBytes(file), "the value of middle".getBytes(UTF_8));
            if (at >= 0) {
                TestGroup.flipByte(file, at);
            }
        }
        assertThat(leftovers().open(copy).sizes(""))
                .containsOnlyKeys("early", "before", "late", Salvage.INCOMPLETE, Salvage.ACKNOWLEDGED);
        Files.delete(filesOf(copy, Set.of(Part.MARK)).getFirst());

        LocalLeftovers leftovers = leftovers();
        assertThat(leftovers.open(copy).sizes("")).containsKeys("late", Salvage.INCOMPLETE);
        leftovers.release(copy, "name");
        assertThat(leftovers.list()).containsExactly(copy);
    }

    @Test
    void aNewCopyDoesNotReplaceAFolderWithOnlyASpare() throws IOException {
        CatalogFolder folder = new CatalogFolder(root);
        TestGroup.copy(
                original.resolve("a/1/spare-snapshot"),
                Files.createDirectory(root.resolve("1")).resolve("spare-snapshot"));

        folder.create(new CopyLabel(GroupId.NONE, Roster.first(new Group(List.of(peer("a"))))), _ -> {});

        assertThat(leftovers().open(folder.shelved().getFirst()).get("early")).isPresent();
    }

    @Test
    void aSnapshotThatACrashLeftUnderAnotherNameIsMerged() throws IOException {
        Copy copy = shelveACopy();
        Folders.deleteIfExists(copy.spareSnapshot().folder());
        Files.move(copy.snapshots().folder(), copy.folder().resolve("snapshots.tmp1"));
        Files.createDirectory(copy.snapshots().folder());

        assertThat(leftovers().open(copy).get("early")).isPresent();
    }

    /** A founder that could not wait for the first reading would never get an answer. */
    @Test
    void aDamagedCopyThatIsSlowToReadIsNotReadAgainAtOnce() throws IOException {
        Copy copy = shelveACopy();
        TestGroup.flipByte(filesOf(copy, Set.of(Part.VALUES)).getFirst(), 10);
        HeldCopy held = HeldCopy.of(copy, new CatalogFolder(root), TestGroup.listing(List.of(peer("a"))), peer("a"));
        AtomicInteger readings = new AtomicInteger();

        for (int call = 0; call < 2; call++) {
            held.inspect(() -> {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                return readings.incrementAndGet() > 0;
            });
        }

        assertThat(readings).hasValue(1);
    }

    private Copy shelveACopy() throws IOException {
        Folders.deleteIfExists(root.resolve("set-aside"));
        Copy copy =
                new Copy(Files.createDirectories(root.resolve("set-aside/1")).resolve("1"));
        TestGroup.copy(original.resolve("a/1"), copy.folder());
        return copy;
    }

    private LocalLeftovers leftovers() throws IOException {
        Listing listing = TestGroup.listing(List.of(peer("a")));
        Seat seat = new Seat(listing);
        seat.learn(Roster.first(new Group(listing.members())).knownBy(Set.of(listing.certificate())));
        LocalCopyManager copies = new LocalCopyManager(
                peer("a"), new CatalogFolder(root), seat, new Notebook(Optional.empty(), "", peer("a"), root));
        copies.load();
        return new LocalLeftovers(copies, seat, Duration.ZERO);
    }

    private static List<Path> filesOf(Copy copy, Set<Part> parts) throws IOException {
        try (Stream<Path> files = Files.walk(copy.folder())) {
            return files.filter(file -> Files.isRegularFile(file)
                            && parts.stream()
                                    .anyMatch(part -> copy.folder()
                                            .relativize(file)
                                            .toString()
                                            .matches(part.files)))
                    .toList();
        }
    }
}
