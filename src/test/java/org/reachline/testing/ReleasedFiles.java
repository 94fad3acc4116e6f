package org.reachline.testing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.reachline.check.Result;

/** The files that a released version stored. The README beside the archive lists them. */
public final class ReleasedFiles {
    private ReleasedFiles() {}

    public static void unpack(Path folder) throws IOException {
        unpack("1d06273.zip", folder);
    }

    public static void unpack(String name, Path folder) throws IOException {
        InputStream bytes = requireNonNull(ReleasedFiles.class.getResourceAsStream("/released/" + name));
        try (ZipInputStream archive = new ZipInputStream(bytes)) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                if (entry.isDirectory()) {
                    Files.createDirectories(folder.resolve(entry.getName()));
                } else {
                    MoreFiles.createParentDirectories(folder.resolve(entry.getName()));
                    Files.copy(archive, folder.resolve(entry.getName()));
                }
            }
        }
    }

    /** Asserts that a result is the one that a release gave, but for the doubts that today's rules add. */
    public static void assertIsAsReleased(Result shown, Result released) {
        assertThat(shown)
                .usingRecursiveComparison()
                .ignoringFields("undecided", "against.undecided")
                .isEqualTo(released);
    }
}
