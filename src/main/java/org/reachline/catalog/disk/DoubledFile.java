package org.reachline.catalog.disk;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.reachline.platform.store.DurableFiles;

/** A small durable file that outlasts damage in one place. Each half has a format version, the body and the CRC-32C of both. */
final class DoubledFile {
    private DoubledFile() {}

    static void write(Path file, int version, byte[] body) throws IOException {
        DurableFiles.write(file, contents(version, body));
    }

    static byte[] contents(int version, byte[] body) {
        byte[] half = half(version, body);
        return Bytes.concat(half, half);
    }

    /** Returns nothing unless a half is intact and of this version. */
    static Optional<byte[]> read(Path file, int version) throws IOException {
        byte[] both;
        try {
            both = ReadFailure.reading(file, InputStream::readAllBytes);
        } catch (ReadFailure _) {
            return Optional.empty();
        }
        int size = both.length / 2;
        for (int start = 0; start <= size && size >= 2 * Integer.BYTES; start += size) {
            byte[] body = Arrays.copyOfRange(both, start + Integer.BYTES, start + size - Integer.BYTES);
            if (Arrays.equals(half(version, body), 0, size, both, start, start + size)) {
                return Optional.of(body);
            }
        }
        return Optional.empty();
    }

    private static byte[] half(int version, byte[] body) {
        byte[] versioned = Bytes.concat(Ints.toByteArray(version), body);
        return Bytes.concat(versioned, Hashing.crc32c().hashBytes(versioned).asBytes());
    }
}
