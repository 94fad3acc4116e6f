package org.reachline.tools.generate.line;

/**
 * A configuration that differs from the one before it by one declaration.
 *
 * @param when the formula that must hold to enter or leave it
 * @param kept what follows {@code keep} in the switch that enters it, and in the one that ends its cycle
 */
public record LineMode(String name, String change, String when, String kept) {
    public LineMode(String name, String change, String when) {
        this(name, change, when, "all");
    }
}
