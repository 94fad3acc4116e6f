package org.reachline.cluster.protocol;

import java.io.IOException;
import java.io.InputStream;
import org.reachline.cluster.EncodedResult;

/** A result as the leader stores it. */
public record PackedResult(Packed packed) implements EncodedResult {
    @Override
    public InputStream open() throws IOException {
        return packed.open();
    }

    @Override
    public int size() {
        return packed.size();
    }
}
