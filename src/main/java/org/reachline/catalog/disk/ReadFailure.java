package org.reachline.catalog.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file opened, and a read of it failed. That may pass or be a bad sector, and says nothing about the file's bytes. */
public final class ReadFailure extends IOException {
    /** Takes what it needs from a file. */
    public interface Reader<T> {
        T read(InputStream input) throws IOException;
    }

    private ReadFailure(Path file, IOException cause) {
        super(file + " cannot be read: " + cause.getMessage(), cause);
    }

    /** Reads a file. A failure to open it passes as it is, and one of the reader becomes a {@code ReadFailure}. */
    public static <T> T reading(Path file, Reader<T> reader) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            try {
                return reader.read(input);
            } catch (IOException e) {
                throw new ReadFailure(file, e);
            }
        }
    }
}
