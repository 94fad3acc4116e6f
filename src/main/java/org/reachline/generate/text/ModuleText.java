package org.reachline.generate.text;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.reachline.generate.plant.Delay;
import org.reachline.generate.plant.Equipment;
import org.reachline.generate.plant.Pace;

/** The file of one library module. */
public final class ModuleText {
    private ModuleText() {}

    public static String of(Equipment module) {
        boolean timed = module.pace() != Pace.UNTIMED;
        Map<String, String> values = new HashMap<>();
        values.put("name", module.name());
        values.put("parameter", timed ? "(cycle)" : "");
        values.put("cycle", timed ? "[cycle, inf]" : "");
        values.put("timeout", module.timeout().interval());
        for (Delay delay : Delay.values()) {
            values.put(word(delay), module.timer(delay).interval());
        }
        module.parts().forEach((kind, name) -> values.put(word(kind), name));
        Set<String> tags = module.options().stream().map(ModuleText::word).collect(Collectors.toSet());
        return Template.named(word(module.kind())).fill(values, tags);
    }

    private static String word(Enum<?> constant) {
        return Ascii.toLowerCase(constant.name());
    }
}
