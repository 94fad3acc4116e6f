package org.reachline.catalog.protocol;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values of the first few keys that were asked for.
 *
 * @param answered how many of the keys this covers, from the first
 * @param damage is set, and all else empty, if one of them is damaged
 */
public record ValuePage(
        Map<String, byte[]> values, int answered, @Nullable String damage) {}
