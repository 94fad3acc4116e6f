package org.reachline.cluster.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.reachline.platform.store.Cbor;

/** Compressed bytes that the leader stores and passes on without opening them. */
public record Packed(byte[] bytes) {
    /** The widest that a decoder takes by default. */
    private static final int WIDEST_WINDOW_BITS = 27;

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
        return Zstd.decompress(bytes, Math.toIntExact(plainSize()));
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
        return Cbor.read(unpack(), type);
    }

    public int size() {
        return bytes.length;
    }
}
