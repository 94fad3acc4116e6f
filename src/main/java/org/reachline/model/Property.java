package org.reachline.model;

/** A named claim about a model's whole graph. */
public record Property(String name, Claim claim, Location location) {}
