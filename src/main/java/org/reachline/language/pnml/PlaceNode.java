package org.reachline.language.pnml;

import org.reachline.model.Place;

/** A place with its capacity, which is 0 if it has none. */
record PlaceNode(Place place, int capacity) {
    static PlaceNode of(Element node, TokenCounts counts) {
        Labels.requireOnly(node, "initialMarking", "capacity");
        if (node.label("invariant")
                .filter(invariant -> !invariant.matches("<\\s*inf"))
                .isPresent()) {
            throw node.error(node + " has an age invariant: " + Labels.TIMED);
        }
        int tokens = node.label("initialMarking")
                .map(value -> counts.read(node, "marking", value))
                .orElse(0);
        int capacity = node.label("capacity")
                .filter(value -> !value.equals("-1"))
                .map(value -> counts.read(node, "capacity", value))
                .orElse(0);
        if (capacity > 0 && tokens > capacity) {
            throw node.error(node + " starts with more tokens than its capacity");
        }
        return new PlaceNode(new Place(node.required("id"), tokens), capacity);
    }
}
