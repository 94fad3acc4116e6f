package org.reachline.check;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.TreeMap;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;

/**
 * The values that were set for a model's constants, by name.
 *
 * @param constants all of them, in the model's unit
 * @param times those that were given as times, as they were written
 */
public record ConstantSettings(Map<String, Integer> constants, Map<String, String> times) {
    public static final ConstantSettings NONE = new ConstantSettings(Map.of(), Map.of());

    public static ConstantSettings of(Sources sources) {
        return new ConstantSettings(
                ModelReader.setConstants(sources), sources.asked().times());
    }

    /** Returns each value as the user gave it. */
    public Map<String, String> written() {
        Map<String, String> all = new TreeMap<>(Maps.transformValues(constants, String::valueOf));
        all.putAll(times);
        return all;
    }
}
