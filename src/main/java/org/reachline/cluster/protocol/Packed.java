package org.reachline.cluster.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.reachline.store.Cbor;

/** Compressed bytes that the leader stores and passes on without opening them. */
public record Packed(byte[] bytes) {
    public static Packed of(byte[] plain) {
        return new Packed(Zstd.compress(plain));
    }

    public static Packed ofValue(Object value) {
        return of(Cbor.write(value));
    }

    public byte[] unpack() {
        return Zstd.decompress(bytes, Math.toIntExact(plainSize()));
    }

    /** Returns the size that the bytes declare, or a negative number if they declare none. */
    long plainSize() {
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
