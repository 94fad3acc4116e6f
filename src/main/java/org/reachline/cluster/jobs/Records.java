package org.reachline.cluster.jobs;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.reachline.store.Cbor;

/** Writes the catalog's values, each behind the version of its format. */
final class Records {
    private static final byte VERSION = 1;

    private Records() {}

    static byte[] write(Object value) {
        byte[] body = Cbor.write(value);
        return ByteBuffer.allocate(1 + body.length).put(VERSION).put(body).array();
    }

    static <T> T read(byte[] bytes, Class<T> type) {
        checkState(
                bytes[0] == VERSION,
                "the catalog holds records of version %s, which this release cannot read",
                bytes[0]);
        return Cbor.read(Arrays.copyOfRange(bytes, 1, bytes.length), type);
    }
}
