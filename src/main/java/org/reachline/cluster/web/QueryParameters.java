package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.util.MultiMap;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/** The parameters of a request's address. Each method throws {@link IllegalArgumentException} for a bad one. */
final class QueryParameters {
    private final Map<String, List<String>> values;

    /** Refuses parameters that are unknown or repeated, since the request would not be what its sender meant. */
    QueryParameters(@Nullable String query, List<String> known) {
        // Javalin would decode by the charset of the request's body, and drop all that it cannot decode.
        MultiMap<String> values = new MultiMap<>();
        if (query != null) {
            UrlEncoded.decodeTo(query, values::add, UTF_8);
        }
        values.forEach((name, given) -> {
            checkArgument(
                    known.contains(name),
                    "unknown parameter %s; this request takes %s",
                    name,
                    known.isEmpty() ? "none" : String.join(", ", known));
            checkArgument(given.size() == 1, "the parameter %s needs exactly one value", name);
        });
        this.values = values;
    }

    Optional<String> text(String name) {
        return Optional.ofNullable(values.get(name)).map(List::getFirst);
    }

    Optional<Long> number(String name) {
        return text(name).map(text -> {
            Long value = Longs.tryParse(text);
            checkArgument(value != null && value >= 0, "%s must be a whole number, 0 or more", name);
            return value;
        });
    }

    /** A larger number counts as {@code most}. */
    int number(String name, int absent, int most) {
        return number(name).map(value -> Math.clamp(value, 0, most)).orElse(absent);
    }

    /** Returns milliseconds from the epoch. */
    Optional<Long> time(String name) {
        try {
            return text(name).map(text -> OffsetDateTime.parse(text).toInstant().toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new IllegalArgumentException(name + " must be a time such as 2027-01-05T18:00:00Z", e);
        }
    }
}
