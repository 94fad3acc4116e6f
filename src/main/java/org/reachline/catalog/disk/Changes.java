package org.reachline.catalog.disk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of puts and deletes: for each a mark, the key and, for a put, the value. Forms that are joined apply
 * in order.
 */
public final class Changes {
    private static final int PUT = 1;
    private static final int DELETE = 2;

    /** Takes one change after another. */
    interface Sink {
        /** The value of a deleted key is null. */
        void accept(String key, byte @Nullable [] value) throws IOException;
    }

    private Changes() {}

    /** A key that is both put and deleted is put. Throws IllegalArgumentException for a key of 64 KiB or more. */
    public static byte[] encode(Map<String, byte[]> puts, Set<String> deletes) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            write(puts, deletes, new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new IllegalArgumentException("a key is too long for the catalog", e);
        }
        return bytes.toByteArray();
    }

    private static void write(Map<String, byte[]> puts, Set<String> deletes, DataOutputStream output)
            throws IOException {
        for (String key : deletes) {
            output.write(DELETE);
            output.writeUTF(key);
        }
        for (Map.Entry<String, byte[]> put : puts.entrySet()) {
            output.write(PUT);
            output.writeUTF(put.getKey());
            output.writeInt(put.getValue().length);
            output.write(put.getValue());
        }
    }

    /** Tells whether some bytes are a sequence of whole changes. */
    public static boolean areWhole(byte[] changes) {
        try {
            read(new DataInputStream(new ByteArrayInputStream(changes)), (_, _) -> {});
            return true;
        } catch (IOException malformed) {
            return false;
        }
    }

    /** Reads all changes up to the end of the input. */
    static void read(DataInputStream input, Sink sink) throws IOException {
        for (int mark = input.read(); mark >= 0; mark = input.read()) {
            String key = input.readUTF();
            if (mark == DELETE) {
                sink.accept(key, null);
            } else {
                int length = input.readInt();
                byte[] value = input.readNBytes(Math.max(0, length));
                if (mark != PUT || value.length != length) {
                    throw new DamageException("a change of the catalog is malformed");
                }
                sink.accept(key, value);
            }
        }
    }
}
