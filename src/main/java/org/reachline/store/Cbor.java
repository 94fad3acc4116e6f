package org.reachline.store;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Turns records into bytes and back, for messages and stored values. A sealed type needs only {@code @JsonTypeInfo}.
 */
public final class Cbor {
    private static final CBORMapper MAPPER = CBORMapper.builder(CBORFactory.builder()
                    .streamReadConstraints(ReadLimits.JACKSON)
                    .build())
            .annotationIntrospector(new SealedTypes())
            .build();

    private Cbor() {}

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
            throw new UncheckedIOException(e);
        }
    }

    /** Reads a value token by token. */
    public static JsonParser parser(InputStream bytes) throws IOException {
        return MAPPER.createParser(bytes);
    }

    /** Throws {@link UncheckedIOException} if the bytes are no value of this type. */
    public static <T> T read(byte[] bytes, Class<T> type) {
        try {
            return MAPPER.readValue(bytes, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
