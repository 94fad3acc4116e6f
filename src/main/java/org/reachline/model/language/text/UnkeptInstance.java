package org.reachline.model.language.text;

import org.reachline.model.Switch;

/**
 * A top-level instance that a switch could keep, and restarts: the switch names others after {@code keep}, and both its
 * configurations have this one with the same module and arguments.
 *
 * @param firstPlace the first of its places in the source, which lie together. It has at least one.
 * @param endPlace the index after the last
 */
public record UnkeptInstance(Switch change, String instance, int firstPlace, int endPlace) {}
