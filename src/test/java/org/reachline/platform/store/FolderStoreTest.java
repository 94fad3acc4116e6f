package org.reachline.platform.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FolderStoreTest {
    private static final long LIMIT_BYTES = 1 << 20;
    private static final byte[] KEY = bytes("key");
    private static final byte[] VALUE = bytes("a value");

    @TempDir
    Path folder;

    @Test
    void anotherProcessReadsWhatOneStored() {
        assertThat(store().get(KEY)).isEmpty();
        store().put(KEY, VALUE);
        assertThat(store().get(KEY)).contains(VALUE);
    }

    @Test
    void everyTruncationAndEveryFlippedBitIsAMissUntilTheValueIsStoredAgain() throws IOException {
        store().put(KEY, VALUE);
        Path file = files(FolderStore.ENTRY_SUFFIX).getFirst();
        byte[] whole = Files.readAllBytes(file);
        for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
            byte[] altered = whole.clone();
            altered[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
            Files.write(file, altered);
            assertThat(store().get(KEY)).isEmpty();
            Files.write(file, Arrays.copyOf(whole, bit / Byte.SIZE));
            assertThat(store().get(KEY)).isEmpty();
        }
        store().put(KEY, VALUE);
        assertThat(store().get(KEY)).contains(VALUE);
    }

    @Test
    void aValueThatWasMadeByOtherRulesIsAMissWhateverItsKind() throws IOException {
        byte[] key = {1, 2, 3};
        FolderStore store = new FolderStore(folder, FolderStore.DEFAULT_LIMIT_BYTES);
        assertThat(store.put(key, new byte[] {4})).isTrue();
        Path file = folder.resolve(EntryNames.of(key) + FolderStore.ENTRY_SUFFIX);
        ByteBuffer entry = ByteBuffer.wrap(Files.readAllBytes(file));
        int end = entry.capacity() - Integer.BYTES;

        for (int rules : new int[] {Release.ENGINE_RULES - 1, Release.ENGINE_RULES, Release.ENGINE_RULES + 1}) {
            entry.putInt(Integer.BYTES, rules);
            Files.write(
                    file,
                    entry.putInt(end, Checksum.of(Arrays.copyOf(entry.array(), end)))
                            .array());
            assertThat(store.get(key).isPresent()).isEqualTo(rules == Release.ENGINE_RULES);
        }
    }

    @Test
    void keysWithOneFingerprintNeverGetEachOthersValue() {
        Store store = new FolderStore(folder, LIMIT_BYTES, _ -> "same");
        store.put(KEY, VALUE);
        assertThat(store.get(bytes("kez"))).isEmpty();
        assertThat(store.get(bytes("ke"))).isEmpty();
        assertThat(store.get(bytes("keya"))).isEmpty();
        assertThat(store.get(KEY)).contains(VALUE);
    }

    @Test
    void aWriterKilledBeforeItPublishesLeavesNothingVisibleAndIsClearedAwayLater() throws IOException {
        assertThat(store().stage(KEY, VALUE, 1)).isTrue();
        Path synced = files(DurableFiles.PARTIAL_SUFFIX).getFirst();
        byte[] whole = Files.readAllBytes(synced);
        Files.write(folder.resolve("created" + DurableFiles.PARTIAL_SUFFIX), new byte[0]);
        Files.write(folder.resolve("half" + DurableFiles.PARTIAL_SUFFIX), Arrays.copyOf(whole, whole.length / 2));
        assertThat(store().get(KEY)).isEmpty();

        for (Path leftover : files(DurableFiles.PARTIAL_SUFFIX)) {
            Files.setLastModifiedTime(leftover, FileTime.fromMillis(0));
        }
        store().put(bytes("large"), new byte[200_000]);

        assertThat(files(DurableFiles.PARTIAL_SUFFIX)).isEmpty();
    }

    @Test
    void shortLivedWritersStayUnderTheLimitAndKeepWhatIsInUse() throws IOException {
        store().put(KEY, VALUE);
        for (int index = 0; index < 60; index++) {
            store().put(bytes("filler " + index), new byte[50_000]);
            assertThat(store().get(KEY)).contains(VALUE);
            assertThat(files("").stream()
                            .mapToLong(file -> file.toFile().length())
                            .sum())
                    .isLessThan(LIMIT_BYTES);
        }
        assertThat(store().get(bytes("filler 0"))).isEmpty();
        assertThat(store().get(bytes("filler 59"))).isPresent();
    }

    @Test
    void aFolderThatCannotBeWrittenCostsOnlyMisses() throws IOException {
        Store store = new FolderStore(Files.createFile(folder.resolve("file")), LIMIT_BYTES);
        store.put(KEY, VALUE);
        assertThat(store.get(KEY)).isEmpty();
    }

    @Test
    void valuesDatedByAFastClockMakeRoomForNewOnes() throws IOException {
        for (int index = 0; index < 30; index++) {
            store().put(bytes("early " + index), new byte[50_000]);
        }
        for (Path file : files(FolderStore.ENTRY_SUFFIX)) {
            Files.setLastModifiedTime(file, FileTime.from(Instant.now().plus(Duration.ofDays(365))));
        }

        for (int index = 0; index < 12; index++) {
            store().put(bytes("new " + index), new byte[50_000]);
        }

        assertThat(IntStream.range(0, 12))
                .allMatch(index -> store().get(bytes("new " + index)).isPresent());
    }

    @Test
    void aSweepSparesFilesThatNoStoreHasWritten() throws IOException {
        List<Path> foreign = List.of(folder.resolve("download.partial"), folder.resolve("diary.entry"));
        for (Path file : foreign) {
            Files.setLastModifiedTime(Files.writeString(file, "of the user"), FileTime.fromMillis(0));
        }

        for (int value = 0; value < 10; value++) {
            store().put(bytes("large " + value), new byte[200_000]);
        }

        assertThat(foreign).allMatch(Files::exists);
    }

    private FolderStore store() {
        return new FolderStore(folder, LIMIT_BYTES);
    }

    private List<Path> files(String suffix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
