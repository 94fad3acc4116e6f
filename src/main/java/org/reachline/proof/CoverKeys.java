package org.reachline.proof;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverQuery;

/**
 * Writes the key for the answer to a query on a cover. It has every component of every record in them, so a new component cannot be
 * forgotten. Different searches have different keys. Use once.
 */
final class CoverKeys {
    /** Raise the version when a search may give another answer for the same cover and query. */
    private static final String KIND = "cover 4\n";

    private static final int RECORDS_PER_POLL = 1 << 12;

    private static final ClassValue<List<Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getAccessor)
                    .toList();
        }
    };

    /** Each byte of a key stands for about one object, or one element of a list. */
    private static final int HEAP_BYTES_PER_BYTE = 24;

    /** The streams of the library would take a lock for each byte. */
    private byte[] bytes = new byte[256];

    private int length;
    /** A record's type is written by its name at first, and then by its number. */
    private final Map<Class<?>, Integer> types = new HashMap<>();

    private int records;

    private CoverKeys() {}

    static byte[] of(CoverNet net, CoverQuery<?> query) {
        return of(KIND, query, net);
    }

    /** Returns the key of another kind of answer, which rests on data such as covers are made of. */
    static byte[] of(String kind, Object... data) {
        CoverKeys key = new CoverKeys();
        key.writeText(kind);
        List.of(data).forEach(key::write);
        return Arrays.copyOf(key.bytes, key.length);
    }

    /** Is equal just for equal data, of the kinds that {@link #heapBytesOf} takes. */
    static HashCode digestOf(Object data) {
        CoverKeys key = new CoverKeys();
        key.write(data);
        return Hashing.sha256().hashBytes(key.bytes, 0, key.length);
    }

    /** Returns about what some data takes on the heap. It is made of what covers are made of, and of texts. */
    static long heapBytesOf(Object data) {
        CoverKeys key = new CoverKeys();
        key.write(data);
        return (long) HEAP_BYTES_PER_BYTE * key.length;
    }

    private void write(@Nullable Object value) {
        switch (value) {
            case null -> writeNumber(0);
            case Number number -> writeNumber(number.longValue());
            case Record record -> writeRecord(record);
            case Boolean flag -> writeNumber(flag ? 1 : 0);
            case Enum<?> constant -> writeText(constant.name() + ' ');
            case BitSet set -> {
                writeNumber(set.cardinality());
                for (int bit = set.nextSetBit(0); bit >= 0; bit = set.nextSetBit(bit + 1)) {
                    writeNumber(bit);
                }
            }
            case Map<?, ?> sorted -> {
                write(List.copyOf(sorted.keySet()));
                write(List.copyOf(sorted.values()));
            }
            case List<?> list -> {
                writeNumber(list.size());
                list.forEach(this::write);
            }
            default -> writeText((String) value);
        }
    }

    private void writeRecord(Record value) {
        if (++records % RECORDS_PER_POLL == 0) {
            Interruption.poll();
        }
        int known = types.size();
        writeNumber(types.computeIfAbsent(value.getClass(), _ -> known + 1));
        if (types.size() > known) {
            writeText(value.getClass().getSimpleName() + ' ');
        }
        for (Method accessor : ACCESSORS.get(value.getClass())) {
            try {
                write(accessor.invoke(value));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("a record of a cover is not public", e);
            }
        }
    }

    private void writeText(String text) {
        for (byte next : text.getBytes(StandardCharsets.UTF_8)) {
            writeByte(next);
        }
    }

    private void writeByte(long value) {
        if (length == bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * length);
        }
        bytes[length++] = (byte) value;
    }

    /** Seven bits a byte. The largest long, which stands for infinity, wraps round to a short one. */
    private void writeNumber(long number) {
        long rest = Long.rotateLeft(number + 1, 1);
        for (; (rest & ~0x7F) != 0; rest >>>= 7) {
            writeByte(rest | 0x80);
        }
        writeByte(rest);
    }
}
