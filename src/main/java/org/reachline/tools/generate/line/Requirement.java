package org.reachline.tools.generate.line;

import java.util.OptionalInt;
import java.util.Random;

/** A property of a generated model. Only a {@code leads to} has a time bound. */
public record Requirement(String name, String formula, OptionalInt bound) {
    public static Requirement of(String name, String formula) {
        return new Requirement(name, formula, OptionalInt.empty());
    }

    public static Requirement response(String name, String cause, String effect, int bound) {
        return new Requirement(name, cause + " leads to " + effect, OptionalInt.of(bound));
    }

    /** Returns this with its bound, if it has one, moved by up to a quarter either way. */
    public Requirement withOtherBound(Random random) {
        if (bound.isEmpty()) {
            return this;
        }
        int step = 1 + random.nextInt(Math.max(2, bound.getAsInt() / 4));
        int moved = bound.getAsInt() + (random.nextBoolean() ? step : -step);
        return new Requirement(name, formula, OptionalInt.of(Math.max(0, moved)));
    }

    public String text() {
        return "property " + name + " : " + formula + (bound.isPresent() ? " within " + bound.getAsInt() : "");
    }
}
