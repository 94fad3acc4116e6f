package org.reachline.catalog.disk;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.reachline.platform.store.Checksum;
import org.reachline.platform.store.DurableFiles;

/** A durable file of a format version, a body and the CRC-32C of both. */
final class ChecksummedFile {
    private static final int BUFFER_BYTES = 64 << 10;

    interface Writer {
        void write(DataOutputStream body) throws IOException;
    }

    interface Reader<T> {
        T read(int version, DataInputStream body) throws IOException;
    }

    private ChecksummedFile() {}

    static void write(Path file, int version, Writer writer) throws IOException {
        DurableFiles.Content content = output -> {
            var body = new DataOutputStream(new BufferedOutputStream(output, BUFFER_BYTES));
            body.writeInt(version);
            writer.write(body);
            body.flush();
        };
        DurableFiles.write(file, output -> output.write(Ints.toByteArray(Checksum.writing(content, output))));
    }

    /** Reads the body, once the whole file has proved intact. */
    static <T> T read(Path file, int newestVersion, Reader<T> reader) throws IOException {
        verify(file);
        try (InputStream input = Files.newInputStream(file)) {
            var body =
                    new DataInputStream(new BufferedInputStream(beforeChecksum(input, Files.size(file)), BUFFER_BYTES));
            int version = body.readInt();
            if (version > newestVersion) {
                throw new IOException("%s has format version %d, and this release reads only up to %d"
                        .formatted(file, version, newestVersion));
            }
            return reader.read(version, body);
        }
    }

    static void verify(Path file) throws IOException {
        if (Files.notExists(file)) {
            throw new DamageException(file + " is missing");
        }
        long size = Files.size(file);
        if (size < 2 * Integer.BYTES) {
            throw new DamageException(file + " is cut short");
        }
        boolean intact = ReadFailure.reading(
                file, input -> Checksum.reading(beforeChecksum(input, size)) == new DataInputStream(input).readInt());
        if (!intact) {
            throw new DamageException(file + " does not match its checksum");
        }
    }

    private static InputStream beforeChecksum(InputStream input, long size) {
        return ByteStreams.limit(input, size - Integer.BYTES);
    }
}
