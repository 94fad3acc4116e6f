package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;
import org.reachline.model.Property;
import org.reachline.model.language.pnml.UnreadToolData;

/**
 * A property or a denied kind of warning that a check has neither found to fail nor to hold, or a part of the
 * model that it could not read. It is no pass.
 *
 * @param configuration null for one of the model's own properties
 * @param message says why, and how to decide or waive it
 * @param kind is null unless it is a deadlock or an invariant
 */
public record Undecided(
        String name,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String configuration,
        Location location,
        String message,
        @JsonInclude(JsonInclude.Include.NON_NULL) Counterexample.@Nullable Kind kind) {
    /** The name under which the job of a query leaves the model's own properties open. The web page knows it too. */
    public static final String OF_QUERY = "properties (the job is a query)";

    /** Comes before a tool's name. */
    public static final String TOOL_DATA = "tool_data ";

    public Undecided(String name, @Nullable String configuration, Location location, String message) {
        this(name, configuration, location, message, null);
    }

    /** Returns what keeps the job of a query from passing for a check of its model, or nothing for any other job. */
    public static Stream<Undecided> ofQuery(List<Property> asked) {
        return asked.stream().filter(Property::isQuery).map(query -> ofQuery(query.location()));
    }

    public static Undecided ofQuery(Location query) {
        return new Undecided(
                OF_QUERY,
                null,
                query,
                "a query takes the place of the model's own properties; check the model for a verdict");
    }

    /** One of Reachline's methods is wrong, so no pass of the same check can be relied on. */
    public static Undecided ofContradiction(String subject, Location model) {
        return new Undecided(
                "verdict (internal error)",
                null,
                model,
                "two of Reachline's methods contradict each other about %s; the findings stand, and the proofs were dropped; check the model again, and report this"
                        .formatted(subject));
    }

    /** The counts and findings are those of the net without that data. */
    public static Undecided of(UnreadToolData data) {
        return new Undecided(
                TOOL_DATA + data.tool(),
                null,
                data.location(),
                "the net has data that is not read and may change its behaviour: %s; if it is only layout, name that tool with --ignore-tool-data"
                        .formatted(String.join(", ", data.words())));
    }

    /** Returns what it would be if it failed. */
    public Finding asFinding() {
        return new Finding(Objects.requireNonNullElse(kind, Counterexample.Kind.PROPERTY), name, null, configuration);
    }

    @Override
    public String toString() {
        return location + ": " + asFinding().name() + " is undecided: " + message;
    }
}
