package org.reachline.platform.store;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;

/**
 * Stores large values in pieces, which a cluster's store spreads over all its nodes. Thread-safe.
 *
 * <p>The head is written last, and names the pieces by the value's digest. So a value is seen only if all its pieces are there, and never
 * with those of another. Storing it again brings a lost piece back, also for a reader who has kept the earlier head.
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
        // A head that this process has kept may be that of a value which has since lost a piece, and been replaced.
        return store.get(key)
                .flatMap(head -> join(key, head, store::get)
                        .or(() -> store.getLatest(key)
                                .filter(latest -> !Arrays.equals(latest, head))
                                .flatMap(latest -> join(key, latest, store::get))));
    }

    @Override
    public Optional<byte[]> getLatest(byte[] key) {
        return store.getLatest(key).flatMap(head -> join(key, head, store::get));
    }

    @Override
    public Optional<byte[]> search(byte[] key) {
        return store.search(key).flatMap(head -> join(key, head, store::search));
    }

    @Override
    public boolean put(byte[] key, byte[] value) {
        byte[] header = ByteBuffer.allocate(HEADER_BYTES)
                .put(Fingerprints.of(value).asBytes(), 0, NAME_BYTES)
                .putInt(value.length)
                .array();
        int headBytes = Math.min(pieceBytes, MOST_HEAD_BYTES);
        for (int start = headBytes; start < value.length; start += pieceBytes) {
            if (!store.put(pieceKey(key, header, start), piece(value, start, pieceBytes))) {
                return false;
            }
        }
        return store.put(key, Bytes.concat(header, piece(value, 0, headBytes)));
    }

    private Optional<byte[]> join(byte[] key, byte[] first, Function<byte[], Optional<byte[]>> pieces) {
        ByteBuffer value = ByteBuffer.allocate(ByteBuffer.wrap(first).getInt(NAME_BYTES));
        value.put(first, HEADER_BYTES, first.length - HEADER_BYTES);
        while (value.hasRemaining()) {
            Optional<byte[]> piece = pieces.apply(pieceKey(key, first, value.position()));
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
