package org.reachline.platform.store;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;

/**
 * Stores large values in pieces, which a cluster's store spreads over all its nodes. Thread-safe.
 *
 * <p>The head is written last, and names the pieces by a number that is new for each value. So a value is seen
 * only if all its pieces are there, and never with those of another.
 */
public final class PiecewiseStore implements Store {
    private static final int NAME_BYTES = 2 * Long.BYTES;
    private static final int HEADER_BYTES = NAME_BYTES + Integer.BYTES;

    /** A small value is all in its head. No head is larger, since heads share a few nodes with all other small values. */
    private static final int MOST_HEAD_BYTES = 256 << 10;

    private final Store store;
    private final int pieceBytes;

    /** No key may be the beginning of another. */
    public PiecewiseStore(Store store, int pieceBytes) {
        this.store = store;
        this.pieceBytes = pieceBytes;
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        return store.get(key).flatMap(first -> join(key, first));
    }

    @Override
    public Optional<byte[]> getLatest(byte[] key) {
        return store.getLatest(key).flatMap(first -> join(key, first));
    }

    @Override
    public void put(byte[] key, byte[] value) {
        UUID name = UUID.randomUUID();
        byte[] header = ByteBuffer.allocate(HEADER_BYTES)
                .putLong(name.getMostSignificantBits())
                .putLong(name.getLeastSignificantBits())
                .putInt(value.length)
                .array();
        int headBytes = Math.min(pieceBytes, MOST_HEAD_BYTES);
        for (int start = headBytes; start < value.length; start += pieceBytes) {
            store.put(pieceKey(key, header, start), piece(value, start, pieceBytes));
        }
        store.put(key, Bytes.concat(header, piece(value, 0, headBytes)));
    }

    private Optional<byte[]> join(byte[] key, byte[] first) {
        ByteBuffer value = ByteBuffer.allocate(ByteBuffer.wrap(first).getInt(NAME_BYTES));
        value.put(first, HEADER_BYTES, first.length - HEADER_BYTES);
        while (value.hasRemaining()) {
            Optional<byte[]> piece = store.get(pieceKey(key, first, value.position()));
            if (piece.isEmpty()) {
                return Optional.empty();
            }
            value.put(piece.orElseThrow());
        }
        return Optional.of(value.array());
    }

    private static byte[] piece(byte[] value, int start, int mostBytes) {
        return Arrays.copyOfRange(value, start, start + Math.min(mostBytes, value.length - start));
    }

    private static byte[] pieceKey(byte[] key, byte[] header, int start) {
        return EntryNames.pieceKey(Bytes.concat(key, Arrays.copyOf(header, NAME_BYTES), Ints.toByteArray(start)));
    }
}
