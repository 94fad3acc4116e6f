package org.reachline.model.language;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.expansion.ExpandedText;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Statement;
import org.reachline.model.language.text.ModelBuilder;

/** Turns the values that are given for a model's constants into numbers. */
final class SetConstants {
    private SetConstants() {}

    /** Throws {@link ModelException} if a time does not fit the model's unit, or is given for a constant that is a number. */
    static Map<String, Integer> inUnits(Questions asked, List<Statement> statements, String mainFile) {
        if (asked.times().isEmpty()) {
            return asked.constants();
        }
        ExpandedText asWritten = new ExpandedText(statements, Map.of());
        Set<String> numbers =
                asWritten.unit() == null ? Set.of() : ModelBuilder.bareNumbersAmong(asWritten.constantDeclarations());
        Map<String, Integer> values = new TreeMap<>(asked.constants());
        asked.times().forEach((name, time) -> {
            if (numbers.contains(name)) {
                throw new ModelException(
                        mainFile, "--set gives %s the time %s, but that constant is a number".formatted(name, time));
            }
            values.put(
                    name,
                    Numeral.ofTime(time, asWritten.unit(), new Location(mainFile, 0, 0))
                            .value());
        });
        return values;
    }
}
