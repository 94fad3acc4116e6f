package org.reachline.model.language.text;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.TokenCondition;

/**
 * What an output that a top-level property names stands for in one configuration.
 *
 * @param value null if it is an event
 * @param drivers empty if it is a condition
 */
public record OutputReading(
        String property,
        int configuration,
        String path,
        @Nullable TokenCondition value,
        List<Integer> drivers) {}
