package org.reachline.check.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.Supplier;
import org.reachline.check.Counterexample;

/**
 * A trace that stays the JSON it came as until an entry is asked for. Traces are nearly all of a night's results, and a
 * client prints most of them as they are, or not at all. Immutable.
 */
final class UnreadTrace extends AbstractList<Counterexample.Entry> implements RandomAccess {
    /** The attribute of a reader that holds the bytes being read. */
    static final String SOURCE = "source";

    private final String json;
    private final int size;
    private final Supplier<Counterexample.Entry[]> entries;

    private UnreadTrace(String json, int size) {
        this.json = json;
        this.size = size;
        entries =
                Suppliers.memoize(() -> Json.read(json.getBytes(StandardCharsets.UTF_8), Counterexample.Entry[].class));
    }

    /** Reads traces as this class where the reader has a {@link #SOURCE}, and writes them back as they were. */
    static SimpleModule module() {
        return new SimpleModule("traces")
                .setMixInAnnotation(Counterexample.class, WithUnreadTrace.class)
                .addSerializer(UnreadTrace.class, new Writer());
    }

    @Override
    public Counterexample.Entry get(int index) {
        return entries.get()[index];
    }

    @Override
    public int size() {
        return size;
    }

    /** Lends its annotation to {@link Counterexample}. */
    interface WithUnreadTrace {
        @JsonDeserialize(using = Reader.class)
        List<Counterexample.Entry> trace();
    }

    static final class Reader extends JsonDeserializer<List<Counterexample.Entry>> {
        @Override
        public List<Counterexample.Entry> deserialize(JsonParser parser, DeserializationContext context)
                throws IOException {
            if (!(context.getAttribute(SOURCE) instanceof byte[] source) || !parser.isExpectedStartArrayToken()) {
                return context.readValue(
                        parser,
                        context.getTypeFactory().constructCollectionType(List.class, Counterexample.Entry.class));
            }
            int start = (int) parser.currentTokenLocation().getByteOffset();
            int size = 0;
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                parser.skipChildren();
                size++;
            }
            int end = (int) parser.currentLocation().getByteOffset();
            return new UnreadTrace(new String(source, start, end - start, StandardCharsets.UTF_8), size);
        }
    }

    private static final class Writer extends JsonSerializer<UnreadTrace> {
        @Override
        public void serialize(UnreadTrace trace, JsonGenerator generator, SerializerProvider provider)
                throws IOException {
            generator.writeRawValue(trace.json);
        }
    }
}
