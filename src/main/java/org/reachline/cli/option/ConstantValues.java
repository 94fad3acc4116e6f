package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.language.Sources;
import picocli.CommandLine.Option;

/** The option that overrides a model's constants. */
public final class ConstantValues {
    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description = "Give one of the model's constants another value. May be repeated.")
    private List<String> settings = List.of();

    /** Throws {@link IllegalArgumentException} if the option is malformed. */
    public Map<String, Integer> values() {
        Map<String, Integer> values = new HashMap<>();
        for (String setting : settings) {
            String[] sides = setting.split("=", 2);
            Integer value = sides.length == 2 ? Ints.tryParse(sides[1].strip()) : null;
            checkArgument(
                    value != null && value >= 0 && !sides[0].isBlank(),
                    "--set takes NAME=VALUE, with a whole number from 0 to %s, but got '%s'",
                    Integer.MAX_VALUE,
                    setting);
            checkArgument(values.put(sides[0].strip(), value) == null, "--set names %s twice", sides[0].strip());
        }
        return values;
    }

    public Sources addTo(Sources model) {
        return model.withConstants(values());
    }
}
