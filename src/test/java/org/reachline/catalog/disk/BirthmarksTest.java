package org.reachline.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.platform.store.Folders;
import org.reachline.testing.KnownIssue;

class BirthmarksTest {
    @TempDir
    Path folder;

    private Birthmarks marks;
    private Copy original;

    @BeforeEach
    void makeACopyAsAnEarlierReleaseDid() throws IOException {
        marks = new Birthmarks(folder.resolve("register"));
        original = copy("original");
        Files.createFile(original.labelFile());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBackupOfHardLinksIsNotBelievedOnceItsOriginalHasGoneOn(boolean inSameCopy) throws IOException {
        marks.keepOnly(original);
        Copy backup = linksToOriginal();
        assertThat(marks.vouchFor(original)).isTrue();

        marks.keepOnly(inSameCopy ? original : copy("next"));

        assertThat(marks.vouchFor(backup)).isFalse();
        assertThat(marks.vouchFor(original)).isEqualTo(inSameCopy);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyIsBelievedUntilItsSuccessorHasCaughtUp(boolean marked) throws IOException {
        if (marked) {
            marks.keepOnly(original);
        }
        Copy seed = copy("seed");

        marks.add(seed);
        assertThat(marks.vouchFor(original)).isTrue();
        assertThat(marks.vouchFor(seed)).isTrue();

        marks.keepOnly(seed);
        assertThat(marks.vouchFor(original)).isFalse();
        assertThat(marks.vouchFor(seed)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherDataFolderDoesNotBelieveAMarkedCopy(boolean startedBefore) throws IOException {
        marks.keepOnly(original);
        Birthmarks others = new Birthmarks(folder.resolve("another register"));
        if (startedBefore) {
            others.clear();
        }

        assertThat(others.vouchFor(original)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRegisterInABackupOfHardLinksBelievesNothingOnceItsOriginalHasGoneOn(boolean inSameCopy) throws IOException {
        marks.keepOnly(original);
        Copy backup = linksToOriginal();
        Birthmarks restored = new Birthmarks(Files.createLink(folder.resolve("linked register"), marks.register()));

        marks.keepOnly(inSameCopy ? original : copy("next"));

        assertThat(restored.vouchFor(backup)).isFalse();
        assertThat(marks.vouchFor(original)).isEqualTo(inSameCopy);
    }

    @Test
    void noSingleFlippedBitDisownsACopy() throws IOException {
        marks.keepOnly(original);
        byte[] sound = Files.readAllBytes(marks.register());

        for (int position = 0; position < sound.length; position++) {
            byte[] damaged = sound.clone();
            damaged[position] ^= 1;
            Files.write(marks.register(), damaged);
            assertThat(marks.vouchFor(original)).isTrue();
        }
    }

    @Test
    void aDamagedRegisterBelievesNothing() throws IOException {
        Files.writeString(marks.register(), "damage");

        assertThat(marks.vouchFor(original)).isFalse();
    }

    @Test
    void anEarlierReleasesCopyIsNotBelievedIfItWasCopiedWithItsDates() throws IOException {
        assertThat(marks.vouchFor(original)).isTrue();

        Files.setLastModifiedTime(original.labelFile(), FileTime.fromMillis(1_000_000));

        assertThat(marks.vouchFor(original)).isFalse();
    }

    @Test
    @KnownIssue(
            because = "such a data folder looks like one that is being upgraded",
            failsWith = "the backup is believed")
    void norIfItWasCopiedWithoutThem() throws IOException {
        Copy backup = copy("backup");
        Files.copy(original.labelFile(), backup.labelFile());

        assertThat(marks.vouchFor(backup)).as("the backup is believed").isFalse();
    }

    private Copy linksToOriginal() throws IOException {
        Copy backup = copy("backup");
        for (Path file : Folders.list(original.folder())) {
            Files.createLink(backup.folder().resolve(file.getFileName()), file);
        }
        return backup;
    }

    private Copy copy(String name) throws IOException {
        return new Copy(Files.createDirectory(folder.resolve(name)));
    }
}
