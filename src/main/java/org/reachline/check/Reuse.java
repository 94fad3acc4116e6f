package org.reachline.check;

import java.util.List;

/**
 * How a configuration was answered.
 *
 * @param reused the instances whose stored spaces were used
 * @param rebuilt the instances whose spaces had to be built
 * @param changed the modules whose nets, with these arguments, had not been checked before
 */
public record Reuse(Source source, List<String> reused, List<String> rebuilt, List<String> changed) {
    public static final Reuse NEVER_ENTERED = new Reuse(Source.NONE, List.of(), List.of(), List.of());
}
