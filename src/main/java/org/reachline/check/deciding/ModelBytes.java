package org.reachline.check.deciding;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Fairness;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.language.ParsedModel;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * A whole parsed model as the bytes of a task. Unlike a canonical task it keeps all names and the order, so its questions are the
 * model's own. It leaves out the files and lines of declarations, so models that differ only in those share a task and its stored answer.
 * Equal models give equal bytes in every process. Only the build that wrote them reads them.
 *
 * <p>The bytes list each distinct value once, after its parts, which it names by their numbers. Configurations share most of their
 * transitions and formulas, so that is far shorter than a tree, as CBOR would write it, and is read back with the same sharing.
 */
@SuppressWarnings("EnumOrdinal") // No other build reads the bytes.
public final class ModelBytes {
    /** No canonical task begins so. */
    private static final byte[] MARK = "whole model 2\n".getBytes(UTF_8);

    private enum Tag {
        NULL,
        BOOLEAN,
        INT,
        LONG,
        TEXT,
        LOCATION,
        ENUM,
        RECORD,
        LIST,
        SET,
        MAP,
        MULTIMAP,
        FAIRNESS
    }

    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            RecordComponent[] parts = type.getRecordComponents();
            try {
                Constructor<?> constructor = type.getDeclaredConstructor(
                        Stream.of(parts).map(RecordComponent::getType).toArray(Class<?>[]::new));
                List<Method> accessors =
                        Stream.of(parts).map(RecordComponent::getAccessor).toList();
                constructor.setAccessible(true);
                accessors.forEach(accessor -> accessor.setAccessible(true));
                return new Shape(constructor, accessors);
            } catch (NoSuchMethodException e) {
                throw new IllegalStateException(e);
            }
        }
    };

    private record Shape(Constructor<?> constructor, List<Method> accessors) {}

    private final NumberWriter out = new NumberWriter();
    private final IdentityHashMap<@Nullable Object, Integer> byIdentity = new IdentityHashMap<>();
    private final Map<ByteBuffer, Integer> byContent = new HashMap<>();

    private ModelBytes() {}

    /** Whether a task is a whole model. */
    public static boolean isModel(byte[] task) {
        return task.length >= MARK.length && Arrays.equals(task, 0, MARK.length, MARK, 0, MARK.length);
    }

    public static byte[] of(ParsedModel model) {
        return new ModelBytes().write(model);
    }

    private byte[] write(ParsedModel model) {
        var _ = numberOf(model);
        return Bytes.concat(MARK, out.toBytes());
    }

    public static ParsedModel read(byte[] task) {
        NumberReader in = new NumberReader(task, MARK.length);
        List<@Nullable Object> values = new ArrayList<>();
        while (!in.atEnd()) {
            JobBudget.spend(1);
            values.add(readValue(new NumberReader(in.readBytes()), values));
        }
        return (ParsedModel) requireNonNull(values.getLast());
    }

    private int numberOf(@Nullable Object value) {
        Integer known = byIdentity.get(value);
        if (known == null) {
            Interruption.poll();
            byte[] content = contentOf(value).toBytes();
            known = byContent.computeIfAbsent(ByteBuffer.wrap(content), _ -> {
                out.writeBytes(content);
                return byContent.size();
            });
            byIdentity.put(value, known);
        }
        return known;
    }

    private NumberWriter contentOf(@Nullable Object value) {
        return switch (value) {
            case null -> begin(Tag.NULL);
            case Boolean flag -> begin(Tag.BOOLEAN).write(flag);
            case Integer number -> begin(Tag.INT).writeWord(number);
            case Long number -> begin(Tag.LONG).writeBytes(Longs.toByteArray(number));
            case String text -> begin(Tag.TEXT).writeBytes(text.getBytes(UTF_8));
            case Enum<?> constant ->
                compound(Tag.ENUM, List.of(constant.getDeclaringClass().getName(), constant.ordinal()));
            case Location _ -> begin(Tag.LOCATION);
            case Record record -> compound(Tag.RECORD, typeAndParts(record));
            case List<?> list -> compound(Tag.LIST, list);
            case Set<?> set -> compound(Tag.SET, inFixedOrder(set));
            case Map<?, ?> map -> compound(Tag.MAP, pairs(map.entrySet()));
            case SetMultimap<?, ?> map -> compound(Tag.MULTIMAP, pairs(map.entries()));
            case Fairness lines -> compound(Tag.FAIRNESS, List.of(lines.fair(), lines.rare()));
            default -> throw new IllegalArgumentException("a model cannot hold a " + value.getClass());
        };
    }

    private static NumberWriter begin(Tag tag) {
        return new NumberWriter().write(tag.ordinal());
    }

    private NumberWriter compound(Tag tag, List<? extends @Nullable Object> parts) {
        int[] numbers = new int[parts.size()];
        for (int index = 0; index < numbers.length; index++) {
            numbers[index] = numberOf(parts.get(index));
        }
        return begin(tag).writeList(numbers);
    }

    private static List<@Nullable Object> typeAndParts(Record record) {
        List<@Nullable Object> parts = new ArrayList<>();
        parts.add(record.getClass().getName());
        try {
            for (Method accessor : SHAPES.get(record.getClass()).accessors()) {
                parts.add(accessor.invoke(record));
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
        return parts;
    }

    /** The JDK's own sets and maps have another order in each process. */
    private static <T> List<T> inFixedOrder(Collection<T> items) {
        return items.stream().sorted(Comparator.comparing(Object::toString)).toList();
    }

    private static List<Object> pairs(Collection<? extends Map.Entry<?, ?>> entries) {
        return inFixedOrder(entries).stream()
                .<Object>flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static @Nullable Object readValue(NumberReader in, List<@Nullable Object> earlier) {
        Tag tag = Tag.values()[in.readInt()];
        return switch (tag) {
            case NULL -> null;
            case BOOLEAN -> in.readFlag();
            case INT -> in.readWord();
            case LONG -> Longs.fromByteArray(in.readBytes());
            case LOCATION -> Location.NONE;
            case TEXT -> new String(in.readBytes(), UTF_8);
            default ->
                assemble(
                        tag, Arrays.stream(in.readInts()).mapToObj(earlier::get).toList());
        };
    }

    @SuppressWarnings("unchecked")
    private static Object assemble(Tag tag, List<Object> parts) {
        try {
            return switch (tag) {
                case ENUM -> modelType(parts.getFirst()).getEnumConstants()[(Integer) parts.getLast()];
                case RECORD ->
                    SHAPES.get(modelType(parts.getFirst()))
                            .constructor()
                            .newInstance(parts.subList(1, parts.size()).toArray());
                case SET -> ImmutableSet.copyOf(parts);
                case MAP ->
                    Lists.partition(parts, 2).stream()
                            .collect(ImmutableMap.toImmutableMap(List::getFirst, List::getLast));
                case MULTIMAP ->
                    Lists.partition(parts, 2).stream()
                            .collect(ImmutableSetMultimap.toImmutableSetMultimap(List::getFirst, List::getLast));
                case FAIRNESS ->
                    Fairness.of(
                            (List<StateFormula.Fires>) parts.getFirst(), (List<StateFormula.Fires>) parts.getLast());
                default -> List.copyOf(parts);
            };
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Class<?> modelType(Object name) throws ClassNotFoundException {
        checkArgument(name.toString().startsWith(Model.class.getPackageName() + "."), "%s is no part of a model", name);
        return Class.forName(name.toString());
    }
}
