package org.reachline.platform.store;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** The bytes of one stored file: format version, {@link Release#ENGINE_RULES}, key length, key, value, and a checksum of all that. */
final class EntryFormat {
    private static final int VERSION = 3;

    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private EntryFormat() {}

    static byte[] write(byte[] key, byte[] value) {
        return ByteBuffer.allocate(HEADER_BYTES + key.length + value.length + Integer.BYTES)
                .put(header(key))
                .put(key)
                .put(value)
                .putInt(Checksum.of(header(key), key, value))
                .array();
    }

    record Entry(byte[] key, byte[] value) {}

    /** Returns nothing unless the entry is whole, of this version and made by today's rules. */
    static Optional<Entry> read(byte[] entry) {
        ByteBuffer bytes = ByteBuffer.wrap(entry);
        int valueEnd = entry.length - Integer.BYTES;
        if (valueEnd < HEADER_BYTES || bytes.getInt() != VERSION || bytes.getInt() != Release.ENGINE_RULES) {
            return Optional.empty();
        }
        int keyBytes = bytes.getInt();
        if (keyBytes < 0 || keyBytes > valueEnd - HEADER_BYTES) {
            return Optional.empty();
        }
        byte[] key = Arrays.copyOfRange(entry, HEADER_BYTES, HEADER_BYTES + keyBytes);
        byte[] value = Arrays.copyOfRange(entry, HEADER_BYTES + keyBytes, valueEnd);
        boolean whole = bytes.getInt(valueEnd) == Checksum.of(header(key), key, value);
        return whole ? Optional.of(new Entry(key, value)) : Optional.empty();
    }

    /** Takes up to four bytes. */
    static boolean mayBeginWith(byte[] head) {
        return Arrays.equals(head, Arrays.copyOf(Ints.toByteArray(VERSION), head.length));
    }

    private static byte[] header(byte[] key) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(VERSION)
                .putInt(Release.ENGINE_RULES)
                .putInt(key.length)
                .array();
    }
}
