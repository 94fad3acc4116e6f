package org.reachline.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named claim about a model.
 *
 * @param spelling what the model's text says, without its layout and, at the top level, without its bounds; empty if the claim comes from elsewhere
 * @param configuration the one in which it is judged, or null if it is about the whole graph
 * @param family tells local properties of one name apart. It is equal where they have the same text, bounds aside.
 * @param excused null unless its text has {@code unless}
 */
public record Property(
        String name,
        Claim claim,
        Location location,
        String spelling,
        @Nullable String configuration,
        String family,
        @Nullable Excused excused) {
    /**
     * The two ends of a wait with {@code unless}, which its claim may join in one formula.
     *
     * @param response a {@link StateFormula.Fires} stands for a step, and any other for a state
     */
    public record Excused(StateFormula response, StateFormula.Marking excuse) {
        /** Returns the response of the claim. A wait for a state needs no excuse of its own: it is one for either. */
        public StateFormula either() {
            return response instanceof StateFormula.Fires steps
                    ? new StateFormula.FiresUnless(steps, excuse)
                    : StateFormula.or(List.of(response, excuse));
        }
    }

    /** The name of the one property of a model that is queried. */
    public static final String QUERY = "query";

    /** No name in a model's text can have it, since a word comes before each. */
    public static final Location QUERY_LOCATION = new Location(QUERY, 1, 1);

    public Property(String name, Claim claim, Location location) {
        this(name, claim, location, "", null);
    }

    public Property(String name, Claim claim, Location location, String spelling, @Nullable String configuration) {
        this(name, claim, location, spelling, configuration, "", null);
    }

    public Property withClaim(Claim other) {
        return new Property(name, other, location, spelling, configuration, family, null);
    }

    public boolean isQuery() {
        return location.equals(QUERY_LOCATION);
    }

    /** Returns its name, with its configuration if it has one. */
    public String title() {
        return configuration == null ? name : name + " in " + configuration;
    }
}
