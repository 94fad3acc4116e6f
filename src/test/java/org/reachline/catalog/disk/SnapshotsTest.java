package org.reachline.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.protocol.Position;

class SnapshotsTest {
    private static final int VALUE_BYTES = ValueFiles.FILE_BYTES / 16;
    private static final int VALUES = 48;

    private Snapshots snapshots;
    private Table table;

    @BeforeEach
    void makeTable(@TempDir Path folder) {
        snapshots = new Snapshots(folder);
        table = snapshots.newTable(Position.NONE, 0);
    }

    @Test
    void valuesLeaveTheHeapBeforeAnySnapshot() throws IOException {
        fill();
        for (Path file : MoreFiles.listFiles(snapshots.folder())) {
            Files.delete(file);
        }
        for (int key = 0; key < VALUES; key++) {
            String name = "key" + key;
            assertThatThrownBy(() -> table.get(name)).isInstanceOf(DamageException.class);
        }
    }

    @Test
    void aSnapshotWritesOnlyWhatIsNew() throws IOException {
        fill();
        TableSnapshot first = snapshots.write(table);
        put(VALUES);
        assertThat(snapshots.write(table).valueFiles()).hasSize(4).containsAll(first.valueFiles());
        assertHolds(snapshots.open().table(), IntStream.rangeClosed(0, VALUES));
    }

    @Test
    void theSpaceOfDeletedValuesIsGivenBack() throws IOException {
        fill();
        snapshots.write(table);
        for (int key = 0; key < VALUES; key++) {
            if (key % 8 != 0) {
                table.apply(Changes.encode(Map.of(), Set.of("key" + key)), 0);
            }
        }
        assertThat(table.freedBytes()).isEqualTo(42L * VALUE_BYTES);
        TableSnapshot snapshot = snapshots.write(table);
        assertThat(MoreFiles.listFiles(snapshots.folder())).hasSize(2);
        assertThat(Files.size(snapshot.valueFiles().getFirst()) / VALUE_BYTES).isEqualTo(6);
        assertHolds(table, IntStream.range(0, VALUES).filter(key -> key % 8 == 0));
    }

    @Test
    void aCrashLeavesTheLastSnapshotAndNoOtherFiles() throws IOException {
        put(VALUES);
        TableSnapshot snapshot = snapshots.write(table);
        fill();
        assertHolds(snapshots.open().table(), IntStream.of(VALUES));
        assertThat(MoreFiles.listFiles(snapshots.folder())).containsExactlyInAnyOrderElementsOf(snapshot.files());
    }

    @Test
    void aChangedValueIsNeverReturned() throws IOException {
        put(0);
        Path file = snapshots.write(table).valueFiles().getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[100] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> table.get("key0")).isInstanceOf(DamageException.class);
        assertThatThrownBy(snapshots::open).isInstanceOf(DamageException.class);
    }

    @Test
    void aLargeSnapshotOfVersionOneIsReadWholeAndSeedsAGroup() throws IOException {
        ChecksummedFile.write(snapshots.folder().resolve("0000000000000000009"), 1, body -> {
            for (long field : new long[] {2, 9, 1234}) {
                body.writeLong(field);
            }
            for (int key = 0; key < VALUES; key++) {
                body.write(Changes.encode(Map.of("key" + key, value(key)), Set.of()));
            }
        });
        Table old = snapshots.read();
        assertThat(old.position()).isEqualTo(new Position(2, 9));
        Copy draft = new Copy(snapshots.folder().resolve("draft"));
        new Seed(new Position(3, 1), old.changedAtMillis(), old.fingerprints(""))
                .writeTo(draft, old, _ -> Map.of(), Map.of());
        assertThat(draft.snapshots().open().snapshot().orElseThrow().valueFiles())
                .hasSize(3);
        Table upgraded = draft.snapshots().open().table();
        assertThat(upgraded.changedAtMillis()).isEqualTo(1234);
        assertHolds(upgraded, IntStream.range(0, VALUES));
    }

    @Test
    void aSeedLinksTheFilesThatItsMemberHasAndBorrowsOnlyTheRest(@TempDir Path other) throws IOException {
        fill();
        TableSnapshot own = snapshots.write(table);
        SortedMap<String, Long> wanted = table.fingerprints("");
        wanted.remove("key0");
        wanted.put("key" + VALUES, Table.fingerprint(value(VALUES)));
        List<String> borrowed = new ArrayList<>();
        Copy draft = new Copy(other);
        new Seed(new Position(5, 1), 0, wanted)
                .writeTo(
                        draft,
                        snapshots.read(),
                        keys -> {
                            borrowed.addAll(keys);
                            return Map.of("key" + VALUES, value(VALUES));
                        },
                        Map.of());
        assertThat(borrowed).containsExactly("key" + VALUES);
        for (Path file : own.valueFiles()) {
            assertThat(Files.isSameFile(file, draft.snapshots().folder().resolve(file.getFileName())))
                    .isTrue();
            Files.delete(file);
        }
        assertHolds(draft.snapshots().open().table(), IntStream.rangeClosed(1, VALUES));
    }

    private void fill() throws IOException {
        for (int key = 0; key < VALUES; key++) {
            put(key);
        }
    }

    private void put(int key) throws IOException {
        table.apply(Changes.encode(Map.of("key" + key, value(key)), Set.of()), 0);
        table.moveTo(new Position(1, table.position().index() + 1));
        table.spill();
    }

    private static void assertHolds(Table table, IntStream keys) throws IOException {
        int[] expected = keys.toArray();
        assertThat(table.sizes("")).hasSize(expected.length);
        for (int key : expected) {
            assertThat(table.get("key" + key).orElseThrow()).isEqualTo(value(key));
        }
    }

    private static byte[] value(int key) {
        byte[] bytes = new byte[VALUE_BYTES];
        new Random(key).nextBytes(bytes);
        return bytes;
    }
}
