package org.reachline.model.language.pnml;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.reachline.model.Place;

/** A place with its capacity, which is 0 if it has none. */
record PlaceNode(Place place, int capacity) {
    private static final Set<String> ATTRIBUTES = Set.of("id", "name", "initialMarking", "capacity", "invariant");

    static PlaceNode of(Element node, TokenCounts counts) {
        Labels.requireOnly(node, "initialMarking", "capacity", "type", "hlinitialMarking");
        DotTerms.requireSort(node);
        if (node.label("invariant")
                .filter(invariant -> !invariant.matches("<\\s*inf"))
                .isPresent()) {
            throw node.error(node + " has an age invariant: " + Labels.TIMED);
        }
        List<Setting> settings = Setting.of(node, ATTRIBUTES);
        Extension.refuse(node, settings, Extension.COLOURS, Extension.DELAY, Extension.FLUID);
        Extension.refuseInToolData(node, settings, Extension.MARKING, Extension.CAPACITY);
        int tokens = tokens(node, counts);
        Extension.MARKING.refuseUnless(node, settings, use -> use.value().equals(Integer.toString(tokens)));
        int capacity = capacity(node, settings, counts);
        if (capacity > 0 && tokens > capacity) {
            throw node.error(node + " starts with more tokens than its capacity");
        }
        return new PlaceNode(new Place(node.required("id"), tokens), capacity);
    }

    private static int tokens(Element node, TokenCounts counts) {
        OptionalInt dots = DotTerms.count(node, "hlinitialMarking");
        int tokens = node.label("initialMarking")
                .map(value -> counts.read(node, "marking", value))
                .orElse(dots.orElse(0));
        if (dots.orElse(tokens) != tokens) {
            throw node.error(node + " has two different markings");
        }
        return tokens;
    }

    /** Only the word "capacity" is sure to restrict firing. A "bound" may as well be a claim about the net. */
    private static int capacity(Element node, List<Setting> settings, TokenCounts counts) {
        Optional<String> inToolData = Extension.CAPACITY.usesIn(settings).stream()
                .filter(use -> use.key().equals("capacity"))
                .map(Setting::value)
                .findFirst();
        int capacity = node.label("capacity")
                .or(() -> inToolData)
                .filter(value -> !value.equals("-1"))
                .map(value -> counts.read(node, "capacity", value))
                .orElse(0);
        Extension.CAPACITY.refuseUnless(node, settings, use -> use.value().equals(Integer.toString(capacity)));
        return capacity;
    }
}
