package org.reachline.testing;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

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
                    Files.copy(archive, folder.resolve(entry.getName()));
                }
            }
        }
    }
}
