package org.reachline.proof;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverQuery;

/**
 * Writes the store's key for the answer to a query on a cover. It has every component of every record in them, so a new component cannot be
 * forgotten. Different searches have different keys. Use once.
 */
final class CoverKeys {
    /** Raise the version when a search may give another answer for the same cover and query. */
    private static final String KIND = "cover 3\n";

    private static final ClassValue<List<Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getAccessor)
                    .toList();
        }
    };

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    /** A record's type is written by its name at first, and then by its number. */
    private final Map<Class<?>, Integer> types = new HashMap<>();

    private CoverKeys() {}

    static byte[] of(CoverNet net, CoverQuery<?> query) {
        CoverKeys key = new CoverKeys();
        key.writeText(KIND);
        key.write(query);
        key.write(net);
        return key.bytes.toByteArray();
    }

    private void write(@Nullable Object value) {
        switch (value) {
            case null -> writeNumber(0);
            case Boolean flag -> writeNumber(flag ? 1 : 0);
            case Number number -> writeNumber(number.longValue());
            case Enum<?> constant -> writeText(constant.name() + ' ');
            case BitSet set -> write(set.stream().boxed().toList());
            case Map<?, ?> sorted -> {
                write(List.copyOf(sorted.keySet()));
                write(List.copyOf(sorted.values()));
            }
            case List<?> list -> {
                writeNumber(list.size());
                list.forEach(this::write);
            }
            default -> writeRecord((Record) value);
        }
    }

    private void writeRecord(Record value) {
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
        bytes.writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Seven bits a byte. The largest long, which stands for infinity, wraps round to a short one. */
    private void writeNumber(long number) {
        long rest = Long.rotateLeft(number + 1, 1);
        for (; (rest & ~0x7F) != 0; rest >>>= 7) {
            bytes.write((int) (rest | 0x80));
        }
        bytes.write((int) rest);
    }
}
