package org.reachline.model.language;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Shorts;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.XmlNode;

/** One file as stored. Its format is told by its content, never by its name. */
record SourceFile(String name, byte[] stored) {
    /** Over bytes: a '<' after nothing but white space, byte-order marks and the zeros of UTF-16. */
    private static final Pattern XML_START = Pattern.compile("[\\s\\x00\\xEF\\xBB\\xBF\\xFE\\xFF]*<");

    /** A comment, an instruction or a start tag. A parser would miss a net whose prologue is damaged. */
    private static final Pattern MARKUP = Pattern.compile(
            "(?s)<!--.*?(?:-->|\\z)|<\\?(?:xml\\s|.*?(?:\\?>|\\z))|<(?:[\\w.-]++:)?(?<element>[^\\s/>!][^\\s/>]*+)");

    private static final Pattern EARLY_SPACE = Pattern.compile("\\A((?:\\xEF\\xBB\\xBF)?)(\\s++)(<\\?xml[^>]*+>)");

    /** Any other character in the place of that '<'. */
    private static final Pattern OTHER_START = Pattern.compile("[\\s\\x00\\xEF\\xBB\\xBF\\xFE\\xFF]*+[^<]");

    private static final int PROBE_BYTES = 4096;

    /** How far into a file a net's root element is looked for. */
    static final int PROLOGUE_BYTES = 1 << 20;

    /** Needs only the first {@link #PROLOGUE_BYTES} of what is stored, and takes damaged gzip data as far as it goes. */
    boolean startsLikeNet() {
        return rootElement().equals("pnml");
    }

    /** Whether what is stored starts unlike a file of IEC 61499. A blank or cut one does not, since it may be one that was lost. */
    boolean startsUnlikeBlock() {
        String root = rootElement();
        return OTHER_START
                        .matcher(new String(stored, StandardCharsets.ISO_8859_1))
                        .lookingAt()
                || XmlNode.ROOTS.stream().noneMatch(known -> known.startsWith(root));
    }

    /** Whether it is a file of IEC 61499. */
    boolean isFunctionBlock() {
        return isXml() && XmlNode.ROOTS.contains(rootElement());
    }

    /** Any other XML is read as PNML, whose reader says what is wrong with it. */
    boolean isNet() {
        return isXml() && !isFunctionBlock();
    }

    /** Reads a file of IEC 61499. */
    XmlNode blockXml() {
        Limit.BLOCK_BYTES.check(length(Limit.BLOCK_BYTES.maximum() + 1L), name);
        // Some editors put empty lines before the declaration, where XML allows none.
        String bytes = EARLY_SPACE
                .matcher(new String(firstBytes(Limit.BLOCK_BYTES.maximum()), StandardCharsets.ISO_8859_1))
                .replaceFirst("$1$3$2");
        return XmlNode.read(name, new ByteArrayInputStream(bytes.getBytes(StandardCharsets.ISO_8859_1)));
    }

    /** Returns "" if it has none. */
    private String rootElement() {
        ByteArrayOutputStream start = new ByteArrayOutputStream();
        try {
            var _ = read(content -> ByteStreams.copy(ByteStreams.limit(content, PROLOGUE_BYTES), start));
        } catch (ModelException _) {
            // Reading the net reports the damage.
        }
        String text = start.toString(StandardCharsets.ISO_8859_1);
        if (!XML_START.matcher(text).lookingAt()) {
            return "";
        }
        return MARKUP.matcher(text.replace("\0", ""))
                .results()
                .map(markup -> markup.group("element"))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("");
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
        try (InputStream content = isGzipped() ? new WholeGzipStream(stored) : new ByteArrayInputStream(stored)) {
            return reader.read(content);
        } catch (IOException e) {
            throw new ModelException(
                    name,
                    "the gzip data is damaged or cut short: " + Objects.toString(e.getMessage(), "unexpected end"));
        }
    }

    private boolean isGzipped() {
        return stored.length >= 2 && Shorts.fromBytes(stored[1], stored[0]) == (short) GZIPInputStream.GZIP_MAGIC;
    }

    interface ContentReader<T> {
        T read(InputStream content) throws IOException;
    }
}
