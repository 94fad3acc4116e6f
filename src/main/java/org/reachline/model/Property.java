package org.reachline.model;

/** A named claim about a model's whole graph. */
public record Property(String name, Claim claim, Location location) {
    /** The name of the one property of a model that is queried. */
    public static final String QUERY = "query";
}
