package org.reachline.platform.failure;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Bytes in memory do not fit their type. No disk or link explains that, since checksums guard both, so it is one of the {@link Defects}. */
public final class FormatMismatchException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    public FormatMismatchException(IOException cause) {
        super(cause);
    }
}
