package org.reachline.platform.store;

import com.fasterxml.jackson.core.StreamReadConstraints;

/** The limits of every reader of results, so that whatever was written can be read again. */
public final class ReadLimits {
    /** By default Jackson reads no number of over 1,000 digits, and the count of a composed model can have more. */
    public static final StreamReadConstraints JACKSON =
            StreamReadConstraints.builder().maxNumberLength(100_000).build();

    private ReadLimits() {}
}
