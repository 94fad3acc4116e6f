package org.reachline.model;

/**
 * A formula that must hold in every reachable state of its configuration.
 *
 * @param judged false if {@code --only} leaves it out. It then gives no verdict, but proofs of other requirements may prove and use it.
 */
public record Invariant(String name, Formula formula, Location location, boolean judged) {
    public Invariant(String name, Formula formula, Location location) {
        this(name, formula, location, true);
    }
}
