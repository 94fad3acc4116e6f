package org.reachline.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/** The bytes of one stored file: format version, key length, key, value, and a checksum of all that. */
final class EntryFormat {
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private EntryFormat() {}

    static byte[] write(byte[] key, byte[] value) {
        ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + key.length + value.length + Integer.BYTES);
        entry.putInt(VERSION).putInt(key.length).put(key).put(value);
        return entry.putInt(checksum(entry.array(), entry.position())).array();
    }

    /** Returns the value, if the entry is whole and is for exactly this key. */
    static Optional<byte[]> read(byte[] entry, byte[] key) {
        int valueStart = HEADER_BYTES + key.length;
        int valueEnd = entry.length - Integer.BYTES;
        ByteBuffer fields = ByteBuffer.wrap(entry);
        boolean hit = valueStart <= valueEnd
                && fields.getInt() == VERSION
                && fields.getInt() == key.length
                && Arrays.equals(entry, HEADER_BYTES, valueStart, key, 0, key.length)
                && fields.getInt(valueEnd) == checksum(entry, valueEnd);
        return hit ? Optional.of(Arrays.copyOfRange(entry, valueStart, valueEnd)) : Optional.empty();
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
