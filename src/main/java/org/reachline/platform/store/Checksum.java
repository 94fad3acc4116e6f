package org.reachline.platform.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** The checksum of every stored format: a CRC-32C, as the four bytes that a file holds. */
public final class Checksum {
    private Checksum() {}

    /** Returns the checksum of the parts, one after the other. */
    public static int of(byte[]... parts) {
        CRC32C checksum = new CRC32C();
        for (byte[] part : parts) {
            checksum.update(part);
        }
        return (int) checksum.getValue();
    }

    /** Writes the content, and returns the checksum of what it wrote. */
    public static int writing(DurableFiles.Content content, OutputStream output) throws IOException {
        CRC32C checksum = new CRC32C();
        content.writeTo(new CheckedOutputStream(output, checksum));
        return (int) checksum.getValue();
    }

    /** Reads a stream to its end, and returns the checksum of what it read. */
    public static int reading(InputStream input) throws IOException {
        return writing(input::transferTo, OutputStream.nullOutputStream());
    }
}
