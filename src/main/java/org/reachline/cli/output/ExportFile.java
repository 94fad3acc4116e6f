package org.reachline.cli.output;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;

/** An {@link OutputFile} that is gzipped if its name ends in {@code .gz}. The name {@code -} is standard output. */
final class ExportFile implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final OutputFile file;
    private final OutputStream stream;

    /** Fails at once if the file could not be written. */
    ExportFile(Path name, OutputKind kind) throws IOException {
        file = new OutputFile(pathOf(name), kind);
        stream = name.toString().endsWith(".gz") ? new GZIPOutputStream(file.stream(), BUFFER_BYTES) : file.stream();
    }

    OutputStream stream() {
        return stream;
    }

    /** Returns a file on the disk that takes the bytes as they are, if any does. */
    Optional<Path> plainFile() {
        return stream instanceof GZIPOutputStream ? Optional.empty() : file.partial();
    }

    static Path pathOf(Path name) {
        return name.toString().equals("-") ? Path.of("/dev/stdout") : name;
    }

    boolean isStandardOutput() {
        return file.isStandardOutput();
    }

    void commit() throws IOException {
        if (stream instanceof GZIPOutputStream gzip) {
            gzip.finish();
        }
        file.commit();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
