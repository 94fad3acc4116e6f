package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.ClockUnit;
import org.reachline.model.Location;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.language.syntax.Numeral;
import picocli.CommandLine.Option;

/** The option that overrides a model's constants. */
public final class ConstantValues {
    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description =
                    "Give one of the model's constants another value: a whole number, or a time such as 350ms. May be repeated.")
    private List<String> settings = List.of();

    /** Returns each value as it is written. Throws {@link IllegalArgumentException} if the option is malformed. */
    public Map<String, String> values() {
        Map<String, String> values = new HashMap<>();
        for (String setting : settings) {
            String[] sides = setting.split("=", 2);
            String value = sides.length == 2 ? sides[1].strip() : "";
            Integer number = Ints.tryParse(value);
            checkArgument(
                    (number == null ? ClockUnit.isTime(value) : number >= 0) && !sides[0].isBlank(),
                    "--set takes NAME=VALUE, with a whole number from 0 to %s or a time such as 350ms, but got '%s'",
                    Integer.MAX_VALUE,
                    setting);
            checkArgument(values.put(sides[0].strip(), value) == null, "--set names %s twice", sides[0].strip());
        }
        return values;
    }

    /** Returns the values in a model's unit. Throws {@link ModelException} if that cannot hold one of them. */
    public Map<String, Integer> valuesFor(Sources model) {
        Map<String, String> values = values();
        ClockUnit unit = values.values().stream().anyMatch(ClockUnit::isTime) ? ModelReader.unit(model) : null;
        return Map.copyOf(Maps.transformValues(
                values,
                value -> ClockUnit.isTime(value)
                        ? Numeral.ofTime(value, unit, new Location(model.main(), 0, 0))
                                .value()
                        : Integer.parseInt(value)));
    }

    public Sources addTo(Sources model) {
        return model.withConstants(valuesFor(model));
    }
}
