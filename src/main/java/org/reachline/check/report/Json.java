package org.reachline.check.report;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.ReadLimits;

/** The JSON that users and their scripts read and write.  */
public final class Json {
    private static final PropertyNamingStrategies.SnakeCaseStrategy NAMING =
            new PropertyNamingStrategies.SnakeCaseStrategy();
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(ReadLimits.JACKSON)
                    .build())
            .propertyNamingStrategy(NAMING)
            .addModule(WholeNumbers.module())
            .addModule(UnreadTrace.module())
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private Json() {}

    /** Builds the reader and the writer of a type ahead of their first use. */
    public static void prepare(Class<?> type) {
        var _ = MAPPER.readerFor(type);
        var _ = MAPPER.writerFor(type);
    }

    /** Returns one line. */
    public static String write(Object value) {
        try {
            return Printable.json(MAPPER.writeValueAsString(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Writes a value that is at hand as {@link Cbor} as {@link #write} would, a token at a time, so that its size costs
     * no memory. The value must hold no maps but those named {@code constants} and {@code times}, since any other key is taken for the name of a field.
     */
    public static void transcode(InputStream cbor, OutputStream json) throws IOException {
        try (JsonParser from = Cbor.parser(cbor);
                JsonGenerator to = generator(json)) {
            for (JsonToken token = from.nextToken(); token != null; token = from.nextToken()) {
                if (token == JsonToken.FIELD_NAME) {
                    String holder = from.getParsingContext().getParent().getCurrentName();
                    boolean isKey = "constants".equals(holder) || "times".equals(holder);
                    to.writeFieldName(isKey ? from.currentName() : NAMING.translate(from.currentName()));
                } else {
                    to.copyCurrentEventExact(from);
                }
            }
        }
    }

    /** Returns a generator that neither closes the stream nor, after a failure, completes what it has begun. */
    public static JsonGenerator generator(OutputStream json) throws IOException {
        return MAPPER.createGenerator(json)
                .setCharacterEscapes(Printable.jsonEscapes())
                .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM)
                .disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
    }

    /**
     * Ignores unknown fields, so that versions can mix. Throws {@link IllegalArgumentException} with the cause if the
     * bytes are no value of this type.
     */
    public static <T> T read(byte[] json, Class<T> type) {
        return read(MAPPER.reader(), json, type);
    }

    /** Like {@link #read}, for one line that a cluster has written: the entries of its traces are read only when used. */
    public static <T> T readReply(byte[] json, Class<T> type) {
        return read(MAPPER.reader().withAttribute(UnreadTrace.SOURCE, json), json, type);
    }

    /** Reads what this process has written itself, however long its texts are. */
    static <T> T readOwn(String json, Class<T> type) {
        JsonFactory unlimited = JsonFactory.builder()
                .streamReadConstraints(ReadLimits.JACKSON
                        .rebuild()
                        .maxStringLength(Integer.MAX_VALUE)
                        .build())
                .build();
        try (JsonParser parser = unlimited.createParser(json)) {
            return MAPPER.readValue(parser, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Also refuses unknown and repeated fields: in a request, each would be a wish that is not carried out. */
    public static <T> T readStrictly(byte[] json, Class<T> type) {
        return read(
                MAPPER.reader()
                        .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                        .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION),
                json,
                type);
    }

    private static <T> T read(ObjectReader reader, byte[] json, Class<T> type) {
        try {
            T value = reader.forType(type).readValue(json);
            checkArgument(value != null, "expected a JSON object");
            return value;
        } catch (IOException e) {
            throw new IllegalArgumentException(JsonErrors.describe(e), e);
        }
    }
}
