package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.catalog.disk.Birthmark;
import org.reachline.catalog.disk.Copy;
import org.reachline.testing.KnownIssue;

class UpgradeMarksTest {
    @ParameterizedTest
    @CsvSource({"true, false, true", "false, false, false", "true, true, false"})
    void anEarlierReleasesCopyIsBelievedOnlyAtTheUpgrade(
            boolean used, boolean startedBefore, boolean believed, @TempDir Path data) throws IOException {
        Path lock = used ? Files.createFile(data.resolve("lock")) : data.resolve("lock");
        Path catalog = data.resolve("catalog");
        if (startedBefore) {
            UpgradeMarks.note(lock, catalog);
        }
        Copy copy = new Copy(catalog.resolve("1"));
        Files.createDirectories(copy.log());

        for (int start = 0; start < 2; start++) {
            UpgradeMarks.note(lock, catalog);
            assertThat(new Birthmark(copy).isGenuine()).isEqualTo(believed);
        }
    }

    @Test
    void aCopyThatIsMovedIntoAnEmptyDataFolderIsNotBelieved(@TempDir Path folder) throws IOException {
        assertAMovedCopyIsNotBelieved(folder, false);
    }

    @Test
    @KnownIssue(
            because = "a data folder does not record which mark is its own",
            failsWith = "the restored copy is believed")
    void norIsItIfANodeHasStartedOnThatFolder(@TempDir Path folder) throws IOException {
        assertAMovedCopyIsNotBelieved(folder, true);
    }

    private static void assertAMovedCopyIsNotBelieved(Path folder, boolean startedBefore) throws IOException {
        Copy original = new Copy(folder.resolve("backup/1"));
        Files.createDirectories(original.log());
        new Birthmark(original).renew();
        Path data = Files.createDirectory(folder.resolve("data"));
        if (startedBefore) {
            UpgradeMarks.note(data.resolve("lock"), data.resolve("catalog"));
            Files.createFile(data.resolve("lock"));
        }
        Path catalog = Files.move(folder.resolve("backup"), data.resolve("catalog"));

        UpgradeMarks.note(data.resolve("lock"), catalog);

        assertThat(new Birthmark(new Copy(catalog.resolve("1"))).isGenuine())
                .as("the restored copy is believed")
                .isFalse();
    }
}
