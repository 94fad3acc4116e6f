package org.reachline.cluster.jobs;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.UnreadableException;
import org.reachline.platform.store.Cbor;

/** Writes the catalog's values, each behind the version of its format. */
final class Records {
    private static final byte VERSION = 8;

    private Records() {}

    static byte[] write(Object value) {
        byte[] body = Cbor.write(value);
        return ByteBuffer.allocate(1 + body.length).put(VERSION).put(body).array();
    }

    /** Returns a value that the lead knows of. Only a later leader can have deleted it. */
    static byte[] get(Catalog.Lead lead, String key) {
        return lead.get(key).orElseThrow(() -> new UnreadableException(new IOException(key + " is gone")));
    }

    static int version(byte[] bytes) {
        return bytes[0];
    }

    static <T> T read(byte[] bytes, Class<T> type) {
        checkState(
                version(bytes) <= VERSION,
                "the catalog holds records of version %s, which this release cannot read",
                bytes[0]);
        return Cbor.read(Arrays.copyOfRange(bytes, 1, bytes.length), type);
    }
}
