package org.reachline.cluster;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.util.Objects;
import org.reachline.check.report.JsonErrors;

/** Says what is wrong with a connection file. The parser's own messages may quote the secret, so this uses only places and the names of known fields. */
final class ClusterFileErrors {
    private ClusterFileErrors() {}

    static String describe(JacksonException failure) {
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        if (failure instanceof ValueInstantiationException && cause instanceof IllegalArgumentException) {
            return String.valueOf(cause.getMessage());
        }
        JsonLocation at = failure.getLocation();
        String place = at == null ? "" : " at line %s".formatted(Math.max(1, at.getLineNr()));
        return switch (cause) {
            case JsonEOFException _ -> "it is cut short" + place;
            case UnrecognizedPropertyException _ -> "an unknown field is in the object that ends" + place;
            case MismatchedInputException wrong
            when !wrong.getPath().isEmpty() ->
                "%s is missing or has a wrong value%s".formatted(JsonErrors.path(wrong), place);
            case MismatchedInputException _ -> "it holds no JSON object";
            default -> "its JSON is malformed" + place;
        };
    }
}
