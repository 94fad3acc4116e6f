package org.reachline.platform.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** The bytes of one stored file: format version, key length, key, value, and a checksum of all that. */
final class EntryFormat {
    /** Raising this discards every kind of stored value. Version 1 may hold results with events that never occur. */
    private static final int VERSION = 2;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private EntryFormat() {}

    static byte[] write(byte[] key, byte[] value) {
        return ByteBuffer.allocate(HEADER_BYTES + key.length + value.length + Integer.BYTES)
                .put(header(key))
                .put(key)
                .put(value)
                .putInt(Checksum.of(header(key), key, value))
                .array();
    }

    /** Returns the value, if the entry is whole and is for exactly this key. */
    static Optional<byte[]> read(byte[] entry, byte[] key) {
        int valueStart = HEADER_BYTES + key.length;
        int valueEnd = entry.length - Integer.BYTES;
        if (valueStart > valueEnd
                || !Arrays.equals(entry, 0, HEADER_BYTES, header(key), 0, HEADER_BYTES)
                || !Arrays.equals(entry, HEADER_BYTES, valueStart, key, 0, key.length)) {
            return Optional.empty();
        }
        byte[] value = Arrays.copyOfRange(entry, valueStart, valueEnd);
        boolean whole = ByteBuffer.wrap(entry).getInt(valueEnd) == Checksum.of(header(key), key, value);
        return whole ? Optional.of(value) : Optional.empty();
    }

    private static byte[] header(byte[] key) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(VERSION)
                .putInt(key.length)
                .array();
    }
}
