package org.reachline.testing;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Describes all that decides how some types are written by reflection: their parts, their kinds and how Jackson is told to write those. */
public final class RecordShapes {
    private final SortedMap<String, List<String>> byClass = new TreeMap<>();

    private RecordShapes() {}

    /** Returns a line for each of the project's types that can be reached from some roots. */
    public static List<String> of(List<? extends Class<?>> roots) {
        RecordShapes shapes = new RecordShapes();
        roots.forEach(shapes::visit);
        return shapes.byClass.entrySet().stream()
                .map(entry -> entry.getKey() + " " + entry.getValue())
                .toList();
    }

    private void visit(Type type) {
        switch (type) {
            case ParameterizedType generic -> {
                visit(generic.getRawType());
                Stream.of(generic.getActualTypeArguments()).forEach(this::visit);
            }
            case GenericArrayType array -> visit(array.getGenericComponentType());
            case WildcardType wildcard -> Stream.of(wildcard.getUpperBounds()).forEach(this::visit);
            case Class<?> array when array.isArray() -> visit(array.componentType());
            case Class<?> own
            when own.getName().startsWith("org.reachline.") && !byClass.containsKey(own.getName()) -> describe(own);
            default -> {}
        }
    }

    private void describe(Class<?> type) {
        List<String> parts = new ArrayList<>(ofJackson(type));
        byClass.put(type.getName(), parts);
        if (type.isEnum()) {
            Stream.of(type.getEnumConstants()).forEach(constant -> parts.add(((Enum<?>) constant).name()));
            return;
        }
        for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers())) {
                parts.add(field.getName() + ": " + field.getGenericType().getTypeName() + ofJackson(field));
                visit(field.getGenericType());
            }
        }
        Stream.ofNullable(type.getPermittedSubclasses()).flatMap(Stream::of).forEach(this::visit);
    }

    private static List<String> ofJackson(AnnotatedElement element) {
        return Stream.of(element.getAnnotations())
                .map(annotation -> annotation.annotationType().getName())
                .filter(name -> name.startsWith("com.fasterxml."))
                .sorted()
                .toList();
    }
}
