package org.reachline.catalog;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A member could not read its own copy. Its lead has ended, and it starts again from its disk. */
public final class UnreadableException extends UncheckedIOException {
    public UnreadableException(IOException cause) {
        super("the leader cannot read its copy of the catalog", cause);
    }
}
