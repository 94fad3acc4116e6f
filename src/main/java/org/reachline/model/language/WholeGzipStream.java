package org.reachline.model.language;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Unpacks gzip data of one or more members, and fails if anything follows them but the zeros that fill a block. The
 * JDK's stream alone takes a damaged header of a later member for the end of the file. Not thread-safe.
 */
final class WholeGzipStream extends GZIPInputStream {
    private static final int TRAILER_BYTES = 8;

    private final byte[] packed;

    /** Where the bytes end that the inflater was last given. */
    private int filledUpTo;

    WholeGzipStream(byte[] packed) throws IOException {
        super(new ByteArrayInputStream(packed));
        this.packed = packed;
    }

    @Override
    protected void fill() throws IOException {
        super.fill();
        filledUpTo = packed.length - in.available();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        if (count < 0) {
            int endOfMembers = filledUpTo - inf.getRemaining() + TRAILER_BYTES;
            if (IntStream.range(endOfMembers, packed.length).anyMatch(index -> packed[index] != 0)) {
                throw new ZipException("what follows byte " + endOfMembers + " is no gzip member");
            }
        }
        return count;
    }
}
