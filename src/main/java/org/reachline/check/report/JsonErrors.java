package org.reachline.check.report;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.exc.StreamReadException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.google.common.primitives.Primitives;
import java.io.IOException;
import java.util.Collection;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says why JSON could not be read in terms of its fields. Jackson's own messages speak of Java classes. */
public final class JsonErrors {
    private JsonErrors() {}

    public static String describe(IOException failure) {
        String field = failure instanceof JsonMappingException mapping ? path(mapping) : "";
        String subject = field.isEmpty() ? "the JSON" : field;
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        if (failure instanceof ValueInstantiationException) {
            return cause instanceof IllegalArgumentException
                    ? String.valueOf(cause.getMessage())
                    : subject + " lacks a required value";
        }
        return switch (cause) {
            case UnrecognizedPropertyException unknown ->
                "unknown field %s; the fields there are %s"
                        .formatted(
                                field,
                                unknown.getKnownPropertyIds().stream()
                                        .map(Object::toString)
                                        .sorted()
                                        .collect(Collectors.joining(", ")));
            case MismatchedInputException mismatch -> subject + " must be " + kind(mismatch.getTargetType());
            case InputCoercionException _ -> subject + " is out of range";
            case StreamConstraintsException _ -> subject + " is too long or too deeply nested";
            case StreamReadException syntax -> syntax(syntax);
            default -> subject + " is malformed";
        };
    }

    private static String syntax(StreamReadException failure) {
        JsonLocation at = failure.getLocation();
        // What follows these marks is advice on the parser's settings. A quoted word may be a secret in the wrong file.
        String cause = failure.getOriginalMessage().split(":| \\(", 2)[0].replaceFirst("(?s)(?<=token) '.*", "");
        return "malformed JSON at line %s, column %s: %s".formatted(at.getLineNr(), at.getColumnNr(), cause);
    }

    public static String path(JsonMappingException failure) {
        return failure.getPath().stream()
                .map(step -> Objects.requireNonNullElse(step.getFieldName(), String.valueOf(step.getIndex())))
                .collect(Collectors.joining("."));
    }

    private static String kind(@Nullable Class<?> target) {
        return switch (target == null ? Object.class : Primitives.wrap(target)) {
            case Class<?> type when type == Boolean.class -> "true or false";
            case Class<?> type when type == Double.class -> "a number";
            case Class<?> type when Number.class.isAssignableFrom(type) -> "a whole number";
            case Class<?> type when type == String.class -> "a string";
            case Class<?> type when type == byte[].class -> "a string in Base64";
            case Class<?> type when type.isEnum() -> "one of the documented words";
            case Class<?> type when Collection.class.isAssignableFrom(type) -> "an array";
            default -> "one object";
        };
    }
}
