package org.reachline.explore.backward;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.reachline.explore.shard.BatchStore;

/** Some bytes in a row of files, which grow at their end. One thread uses it at a time. */
final class SwappedBytes {
    static final int BYTES_PER_FILE = 1 << 20;

    private final BatchStore store;

    /** All but the last are full. */
    private final List<BatchStore.Stored> files = new ArrayList<>();

    private long length;

    SwappedBytes(BatchStore store) {
        this.store = store;
    }

    long length() {
        return length;
    }

    void append(byte[] more) {
        byte[] rest = length % BYTES_PER_FILE == 0 || more.length == 0
                ? more
                : Bytes.concat(store.take(files.removeLast()), more);
        for (int from = 0; from < rest.length; from += BYTES_PER_FILE) {
            files.add(store.put(
                    rest.length <= BYTES_PER_FILE
                            ? rest
                            : Arrays.copyOfRange(rest, from, Math.min(rest.length, from + BYTES_PER_FILE))));
        }
        length += more.length;
    }

    /** Gives the content of each file in turn. */
    void readAll(Consumer<byte[]> contents) {
        files.forEach(file -> contents.accept(store.read(file)));
    }

    void clear() {
        files.forEach(store::delete);
        files.clear();
        length = 0;
    }
}
