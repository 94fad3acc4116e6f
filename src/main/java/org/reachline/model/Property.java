package org.reachline.model;

/**
 * A named claim about a model's whole graph.
 *
 * @param spelling what the model's text says, without its layout; empty if the claim comes from elsewhere
 */
public record Property(String name, Claim claim, Location location, String spelling) {
    /** The name of the one property of a model that is queried. */
    public static final String QUERY = "query";

    public Property(String name, Claim claim, Location location) {
        this(name, claim, location, "");
    }
}
