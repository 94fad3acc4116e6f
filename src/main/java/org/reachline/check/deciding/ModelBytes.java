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
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Fairness;
import org.reachline.model.Formula;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.TokenCondition;
import org.reachline.model.language.ParsedModel;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * A whole parsed model as the bytes of a task. Unlike a canonical task it keeps all names and the order, so its questions are the
 * model's own. It leaves out the files and lines of declarations, so models that differ only in those share a task and its stored answer.
 * Equal models give equal bytes in every process. They name each constant, and each record with its components, so a build with other types refuses them.
 *
 * <p>The bytes list each distinct value once, after its parts, which it names by their numbers. Configurations share most of their
 * transitions and formulas, so that is far shorter than a tree, as CBOR would write it, and is read back with the same sharing.
 */
@SuppressWarnings("EnumOrdinal") // The mark has the version of the tags.
public final class ModelBytes {
    /** No canonical task begins so. */
    private static final byte[] MARK = "whole model 3\n".getBytes(UTF_8);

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
                return new Shape(
                        Stream.of(parts)
                                .map(RecordComponent::getName)
                                .collect(Collectors.joining(",", type.getName() + " ", "")),
                        constructor,
                        accessors);
            } catch (NoSuchMethodException e) {
                throw new IllegalStateException(e);
            }
        }
    };

    /** @param signature the name of the type, a space, and the names of its components */
    private record Shape(String signature, Constructor<?> constructor, List<Method> accessors) {}

    /** {@link Arrays#hashCode} gives many short lists of small numbers the same hash. */
    private static final Hash.Strategy<int[]> SAME_NUMBERS = new Hash.Strategy<>() {
        @Override
        public int hashCode(int[] numbers) {
            int hash = 0;
            for (int number : numbers) {
                hash = HashCommon.mix(hash + number + 1);
            }
            return hash;
        }

        @Override
        public boolean equals(int[] one, int[] other) {
            return Arrays.equals(one, other);
        }
    };

    /** A shorter list is quicker to go through again than to look up. */
    private static final int LEAST_REMEMBERED_LIST = 16;

    private static final int UNKNOWN = -1;

    private final NumberWriter out = new NumberWriter();
    private int written;

    /** The numbers of the values without parts. */
    private final Object2IntMap<@Nullable Object> byValue = new Object2IntOpenHashMap<>();

    /** The numbers of the others, by the numbers of their parts, which their tag follows. */
    private final Object2IntMap<int[]> byParts = new Object2IntOpenCustomHashMap<>(SAME_NUMBERS);

    /** The numbers of those that are {@link #isWorthRemembering}. */
    private final IdentityHashMap<Object, Integer> byIdentity = new IdentityHashMap<>();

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
        if (value == null || !isWorthRemembering(value)) {
            return numberByContent(value);
        }
        Integer number = byIdentity.get(value);
        if (number == null) {
            number = numberByContent(value);
            byIdentity.put(value, number);
        }
        return number;
    }

    /** Formulas may share their parts so deeply that they could not be gone through as trees. Most other values are met once. */
    private static boolean isWorthRemembering(Object value) {
        return value instanceof Record
                ? (value instanceof Formula
                        || value instanceof StateFormula
                        || value instanceof TokenCondition.Junction)
                : (value instanceof Fairness
                        || (value instanceof List<?> list && list.size() >= LEAST_REMEMBERED_LIST));
    }

    private int numberByContent(@Nullable Object value) {
        return switch (value) {
            case null -> simple(null);
            case Integer _, Long _, Boolean _, String _ -> simple(value);
            case Location _ -> simple(Location.NONE);
            case Record record -> compound(Tag.RECORD, typeAndParts(record));
            case List<?> list -> compound(Tag.LIST, list.toArray());
            case Enum<?> constant ->
                compound(Tag.ENUM, constant.getDeclaringClass().getName(), constant.name());
            case Set<?> set -> compound(Tag.SET, inFixedOrder(set).toArray());
            case Map<?, ?> map -> compound(Tag.MAP, pairs(map.entrySet()).toArray());
            case SetMultimap<?, ?> map ->
                compound(Tag.MULTIMAP, pairs(map.entries()).toArray());
            case Fairness lines -> compound(Tag.FAIRNESS, lines.fair(), lines.rare());
            default -> throw new IllegalArgumentException("a model cannot hold a " + value.getClass());
        };
    }

    private int simple(@Nullable Object value) {
        int number = byValue.getOrDefault(value, UNKNOWN);
        if (number == UNKNOWN) {
            number = append(
                    switch (value) {
                        case null -> begin(Tag.NULL);
                        case Boolean flag -> begin(Tag.BOOLEAN).write(flag);
                        case Integer whole -> begin(Tag.INT).writeWord(whole);
                        case Long whole -> begin(Tag.LONG).writeBytes(Longs.toByteArray(whole));
                        case String text -> begin(Tag.TEXT).writeBytes(text.getBytes(UTF_8));
                        default -> begin(Tag.LOCATION);
                    });
            byValue.put(value, number);
        }
        return number;
    }

    private int compound(Tag tag, @Nullable Object... parts) {
        int[] key = new int[parts.length + 1];
        for (int index = 0; index < parts.length; index++) {
            key[index] = numberOf(parts[index]);
        }
        key[parts.length] = tag.ordinal();
        int number = byParts.getOrDefault(key, UNKNOWN);
        if (number == UNKNOWN) {
            number = append(begin(tag).writeList(Arrays.copyOf(key, parts.length)));
            byParts.put(key, number);
        }
        return number;
    }

    private static NumberWriter begin(Tag tag) {
        return new NumberWriter().write(tag.ordinal());
    }

    /** Writes a new value, and returns its number. */
    private int append(NumberWriter content) {
        Interruption.poll();
        out.writeBytes(content.toBytes());
        return written++;
    }

    private static @Nullable Object[] typeAndParts(Record record) {
        Shape shape = SHAPES.get(record.getClass());
        List<Method> accessors = shape.accessors();
        @Nullable Object[] parts = new Object[1 + accessors.size()];
        parts[0] = shape.signature();
        try {
            for (int index = 1; index < parts.length; index++) {
                parts[index] = accessors.get(index - 1).invoke(record);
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
                case ENUM ->
                    Stream.of(modelType((String) parts.getFirst()).getEnumConstants())
                            .filter(constant -> ((Enum<?>) constant).name().equals(parts.getLast()))
                            .findFirst()
                            .orElseThrow(() -> otherBuild(parts.getFirst()));
                case RECORD ->
                    shapeOf((String) parts.getFirst())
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

    private static Shape shapeOf(String signature) {
        Class<?> type = modelType(signature.substring(0, signature.indexOf(' ')));
        if (!type.isRecord() || !SHAPES.get(type).signature().equals(signature)) {
            throw otherBuild(type.getName());
        }
        return SHAPES.get(type);
    }

    private static Class<?> modelType(String name) {
        checkArgument(name.startsWith(Model.class.getPackageName() + "."), "%s is no part of a model", name);
        try {
            return Class.forName(name);
        } catch (ClassNotFoundException _) {
            throw otherBuild(name);
        }
    }

    /** No other try on this build could do better, and the model is not at fault. */
    private static NoVerdictException otherBuild(Object type) {
        return new NoVerdictException(
                NoVerdictException.Reason.OVER_BUDGET,
                "the job's node and that of its proofs run builds that differ in " + type + "; finish the upgrade");
    }
}
