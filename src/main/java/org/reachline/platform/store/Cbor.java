package org.reachline.platform.store;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.CBORGenerator;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.failure.FormatMismatchException;

/**
 * Turns records into bytes and back, for messages and stored values. A sealed type needs only {@code @JsonTypeInfo}.
 */
public final class Cbor {
    private static final CBORMapper MAPPER = CBORMapper.builder(CBORFactory.builder()
                    .streamReadConstraints(ReadLimits.JACKSON)
                    // Half a surrogate pair in a text is replaced, so that no text can make a writer fail.
                    .enable(CBORGenerator.Feature.LENIENT_UTF_ENCODING)
                    .build())
            .annotationIntrospector(new SealedTypes())
            .addModule(new SimpleModule()
                    .addSerializer(BitSet.class, new StdDelegatingSerializer(new BitsToBytes()))
                    .addDeserializer(BitSet.class, new StdDelegatingDeserializer<>(new BytesToBits())))
            .build();

    private Cbor() {}

    private static final class BitsToBytes extends StdConverter<BitSet, byte[]> {
        @Override
        public byte[] convert(BitSet bits) {
            return bits.toByteArray();
        }
    }

    private static final class BytesToBits extends StdConverter<byte[], BitSet> {
        @Override
        public BitSet convert(byte[] bytes) {
            return BitSet.valueOf(bytes);
        }
    }

    /** Takes the subtypes of a sealed type from its declaration. */
    private static final class SealedTypes extends JacksonAnnotationIntrospector {
        @Override
        public List<NamedType> findSubtypes(Annotated type) {
            Class<?>[] permitted = type.getRawType().getPermittedSubclasses();
            return permitted == null || type.hasAnnotation(JsonSubTypes.class)
                    ? super.findSubtypes(type)
                    : Stream.of(permitted).map(NamedType::new).toList();
        }
    }

    /** Builds the reader and the writer of a type, and of those that it permits, ahead of their first use. */
    public static void prepare(Class<?> type) {
        var _ = MAPPER.readerFor(type);
        var _ = MAPPER.writerFor(type);
        Stream.ofNullable(type.getPermittedSubclasses()).flatMap(Stream::of).forEach(Cbor::prepare);
    }

    public static byte[] write(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new FormatMismatchException(e);
        }
    }

    /** Reads a value token by token. */
    public static JsonParser parser(InputStream bytes) throws IOException {
        return MAPPER.createParser(bytes);
    }

    /** Like {@link #read}, and also throws if a part is missing that is not {@code @Nullable}. Not for stored values. */
    public static <T> T readMessage(byte[] bytes, Class<T> type) {
        T message = read(bytes, type);
        if (!Wholeness.isWhole(message)) {
            throw new UncheckedIOException(new IOException(
                    "a part is missing in a " + message.getClass().getSimpleName()));
        }
        return message;
    }

    /** Reads a value in which texts repeat, such as the names in a trace, and holds each text once. */
    public static <T> T readSharingTexts(InputStream bytes, Class<T> type) throws IOException {
        Interner<String> texts = Interners.newStrongInterner();
        try (JsonParser sharing = new JsonParserDelegate(parser(bytes)) {
            @Override
            public @Nullable String getText() throws IOException {
                String text = super.getText();
                return text == null ? null : texts.intern(text);
            }

            @Override
            public @Nullable String nextTextValue() throws IOException {
                return nextToken() == JsonToken.VALUE_STRING ? getText() : null;
            }
        }) {
            return present(MAPPER.readValue(sharing, type));
        }
    }

    private static <T> T present(@Nullable T value) throws IOException {
        if (value == null) {
            throw new IOException("the value is null");
        }
        return value;
    }

    /** Throws {@link FormatMismatchException} if the bytes are no value of this type, as null is not. */
    public static <T> T read(byte[] bytes, Class<T> type) {
        try {
            return present(MAPPER.readValue(bytes, type));
        } catch (IOException e) {
            throw new FormatMismatchException(e);
        }
    }
}
