package org.reachline.model;

import org.jspecify.annotations.Nullable;

/**
 * A named claim about a model.
 *
 * @param spelling what the model's text says, without its layout and, at the top level, without its bounds; empty if the claim comes from elsewhere
 * @param configuration the one in which it is judged, or null if it is about the whole graph
 * @param family tells local properties of one name apart. It is equal where they have the same text, bounds aside.
 */
public record Property(
        String name,
        Claim claim,
        Location location,
        String spelling,
        @Nullable String configuration,
        String family) {
    /** The name of the one property of a model that is queried. */
    public static final String QUERY = "query";

    /** No name in a model's text can have it, since a word comes before each. */
    public static final Location QUERY_LOCATION = new Location(QUERY, 1, 1);

    public Property(String name, Claim claim, Location location) {
        this(name, claim, location, "", null);
    }

    public Property(String name, Claim claim, Location location, String spelling, @Nullable String configuration) {
        this(name, claim, location, spelling, configuration, "");
    }

    public Property withClaim(Claim other) {
        return new Property(name, other, location, spelling, configuration, family);
    }

    public boolean isQuery() {
        return location.equals(QUERY_LOCATION);
    }

    /** Returns its name, with its configuration if it has one. */
    public String title() {
        return configuration == null ? name : name + " in " + configuration;
    }
}
