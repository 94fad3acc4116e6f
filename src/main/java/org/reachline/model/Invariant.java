package org.reachline.model;

/** A formula that must hold in every reachable state of its configuration. */
public record Invariant(String name, Formula formula, Location location) {}
