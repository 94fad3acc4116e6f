package org.reachline.platform.store;

import com.google.common.collect.Iterables;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds a value that was read to what the compiler knows of all others: only what is {@code @Nullable} is null. */
final class Wholeness {
    private record Part(Method accessor, boolean optional) {
        static Part of(RecordComponent component) {
            Method accessor = component.getAccessor();
            accessor.setAccessible(true);
            return new Part(accessor, component.getAnnotatedType().isAnnotationPresent(Nullable.class));
        }

        boolean isWholeIn(Record record) {
            try {
                Object value = accessor.invoke(record);
                return (optional && value == null) || isWhole(value);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(accessor.toString(), e);
            }
        }
    }

    private static final ClassValue<List<Part>> PARTS = new ClassValue<>() {
        @Override
        protected List<Part> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .filter(component -> !component.getType().isPrimitive())
                    .map(Part::of)
                    .toList();
        }
    };

    private Wholeness() {}

    /** Looks through records, collections and the values of maps. */
    static boolean isWhole(@Nullable Object value) {
        return switch (value) {
            case null -> false;
            case Record record -> Iterables.all(PARTS.get(record.getClass()), part -> part.isWholeIn(record));
            case Collection<?> elements -> Iterables.all(elements, Wholeness::isWhole);
            case Map<?, ?> map -> isWhole(map.values());
            default -> true;
        };
    }
}
