package org.reachline.model;

/** A place and its declared marking. */
public record Place(String name, int tokens) {}
