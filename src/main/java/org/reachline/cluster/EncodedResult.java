package org.reachline.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.reachline.check.Result;
import org.reachline.platform.store.Cbor;

/** A {@link Result} as {@link Cbor}. It can be passed on piece by piece, while the decoded one may take 100 MB. */
public interface EncodedResult {
    InputStream open() throws IOException;

    /** Returns the bytes that it holds in memory. */
    int size();

    default Result decode() {
        try (InputStream bytes = open()) {
            return Cbor.readSharingTexts(bytes, Result.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
