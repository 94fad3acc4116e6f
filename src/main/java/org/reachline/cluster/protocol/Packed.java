package org.reachline.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.store.Cbor;

/**
 * Compressed bytes that the leader stores and passes on without opening them.
 *
 * @param held the value itself, in place of any bytes, if it never leaves this process
 */
public record Packed(byte[] bytes, @JsonIgnore @Nullable Object held) {
    /** The widest that a decoder takes by default. */
    private static final int WIDEST_WINDOW_BITS = 27;

    public Packed(byte[] bytes) {
        this(bytes, null);
    }

    /** Wraps a value of a local check. That costs neither time nor memory, and it may have any size. */
    public static Packed holding(Object value) {
        return new Packed(new byte[0], value);
    }

    public static Packed of(byte[] plain) {
        return new Packed(Zstd.compress(plain));
    }

    public static Packed ofValue(Object value) {
        return of(Cbor.write(value));
    }

    /** Packs a value for one message. If it is large, repeats that lie far apart are sought too, as in a long trace. */
    public static Packed ofCargo(Object value) {
        byte[] plain = Cbor.write(value);
        Packed quick = of(plain);
        if (quick.size() <= SessionMessage.MAX_CARGO_BYTES / 2) {
            return quick;
        }
        try (ZstdCompressCtx context = new ZstdCompressCtx()) {
            return new Packed(context.setLong(WIDEST_WINDOW_BITS).compress(plain));
        }
    }

    public byte[] unpack() {
        return held != null ? (byte[]) held : Zstd.decompress(bytes, Math.toIntExact(plainSize()));
    }

    /** Returns the size that the bytes declare, or a negative number if they declare none. */
    public long plainSize() {
        return bytes.length == 0 ? -1 : Zstd.getFrameContentSize(bytes);
    }

    /** Unpacks as it is read. */
    public InputStream open() throws IOException {
        return new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(bytes));
    }

    public <T> T unpack(Class<T> type) {
        return held != null ? type.cast(held) : Cbor.read(unpack(), type);
    }

    public static int sizeOf(List<Packed> all) {
        return all.stream().mapToInt(Packed::size).sum();
    }

    public int size() {
        return bytes.length;
    }
}
