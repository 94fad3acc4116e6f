package org.reachline.language;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Shorts;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.reachline.language.diagnostic.ModelException;

/** One file as stored. Its format is told by its content, never by its name. */
record SourceFile(String name, byte[] stored) {
    /** Over bytes: a '<' after nothing but white space, byte-order marks and the zeros of UTF-16. */
    private static final Pattern XML_START = Pattern.compile("[\\s\\x00\\xEF\\xBB\\xBF\\xFE\\xFF]*<");

    private static final Pattern NET_START = Pattern.compile("<([\\w.-]+:)?pnml[\\s/>]");

    private static final int PROBE_BYTES = 4096;

    /** How far into a file a net's root element is looked for. */
    static final int PROLOGUE_BYTES = 1 << 20;

    /** Needs only the first {@link #PROLOGUE_BYTES} of what is stored, and takes damaged gzip data as far as it goes. */
    boolean startsLikeNet() {
        ByteArrayOutputStream start = new ByteArrayOutputStream();
        try {
            var _ = read(content -> ByteStreams.copy(ByteStreams.limit(content, PROLOGUE_BYTES), start));
        } catch (ModelException _) {
            // Reading the net reports the damage.
        }
        String text = start.toString(StandardCharsets.ISO_8859_1);
        return XML_START.matcher(text).lookingAt()
                && NET_START.matcher(text.replace("\0", "")).find();
    }

    boolean isXml() {
        return XML_START
                .matcher(new String(firstBytes(PROBE_BYTES), StandardCharsets.ISO_8859_1))
                .lookingAt();
    }

    /** Returns at most this many bytes of the content, which must not be changed. */
    byte[] firstBytes(int count) {
        return stored.length <= count && !isGzipped() ? stored : read(content -> content.readNBytes(count));
    }

    /** Returns the length of the content, counting no further than {@code most}. */
    long length(long most) {
        return read(content -> ByteStreams.exhaust(ByteStreams.limit(content, most)));
    }

    /** Passes the content, unpacked if it is gzipped, to a reader that must limit how much it reads. */
    <T> T read(ContentReader<T> reader) {
        ByteArrayInputStream bytes = new ByteArrayInputStream(stored);
        // The JDK's stream takes a damaged header of a later member for the end of the file.
        try (InputStream content = isGzipped()
                ? GzipCompressorInputStream.builder()
                        .setInputStream(bytes)
                        .setDecompressConcatenated(true)
                        .setOnMemberEnd(_ -> skipPadding(bytes))
                        .get()
                : bytes) {
            return reader.read(content);
        } catch (IOException e) {
            throw new ModelException(
                    name,
                    "the gzip data is damaged or cut short: " + Objects.toString(e.getMessage(), "unexpected end"));
        }
    }

    /** Like gzip itself, passes over the zeros that fill a file up to a whole block. */
    private void skipPadding(ByteArrayInputStream bytes) throws IOException {
        if (IntStream.range(stored.length - bytes.available(), stored.length).allMatch(index -> stored[index] == 0)) {
            bytes.skipNBytes(bytes.available());
        }
    }

    private boolean isGzipped() {
        return stored.length >= 2 && Shorts.fromBytes(stored[1], stored[0]) == (short) GZIPInputStream.GZIP_MAGIC;
    }

    interface ContentReader<T> {
        T read(InputStream content) throws IOException;
    }
}
