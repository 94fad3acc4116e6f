package org.reachline.catalog.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.platform.store.Folders;

class BirthmarkTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBackupOfHardLinksIsNotBelievedOnceItsOriginalHasGoneOn(boolean inSameCopy, @TempDir Path folder)
            throws IOException {
        Path original = Files.createDirectory(folder.resolve("1"));
        Path backup = Files.createDirectory(folder.resolve("backup"));
        Birthmark mark = new Birthmark(new Copy(original));
        mark.renew();
        for (Path file : Folders.list(original)) {
            Files.createLink(backup.resolve(file.getFileName()), file);
        }
        assertThat(mark.isGenuine()).isTrue();

        if (inSameCopy) {
            mark.renew();
        } else {
            mark.revoke();
        }

        assertThat(new Birthmark(new Copy(backup)).isGenuine()).isFalse();
        assertThat(mark.isGenuine()).isEqualTo(inSameCopy);
    }
}
