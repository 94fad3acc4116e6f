package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.check.report.Wording;
import org.reachline.model.language.Sources;
import picocli.CommandLine.Option;

/** The option that overrides a model's constants. Each method throws {@link IllegalArgumentException} if it is malformed. */
public final class ConstantValues {
    private static final int MOST_COMBINATIONS = 10_000;

    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description =
                    "Give one of the model's constants another value: a whole number, or a time such as 350ms. May be repeated. For check and submit, A,B,C or FROM..TO or FROM..TO:STEP gives a result for each value.")
    private List<String> settings = List.of();

    private Map<String, ValueList> lists() {
        Map<String, ValueList> lists = new LinkedHashMap<>();
        for (String setting : settings) {
            String[] sides = setting.split("=", 2);
            ValueList list = ValueList.parse(sides.length == 2 && !sides[0].isBlank() ? sides[1] : "", setting);
            checkArgument(lists.put(sides[0].strip(), list) == null, "--set names %s twice", sides[0].strip());
        }
        return lists;
    }

    /** Returns the first value of each constant, as it is written. */
    public Map<String, String> values() {
        return ImmutableMap.copyOf(Maps.transformValues(lists(), ValueList::first));
    }

    /** Returns the constants that have a range or a list of values. */
    public Set<String> varied() {
        return Maps.filterValues(lists(), list -> !list.isOneValue()).keySet();
    }

    /** Returns each combination of the values, with the last constant changing fastest. */
    public List<Map<String, String>> combinations(Supplier<Sources> model) {
        List<List<Map.Entry<String, String>>> choices = new ArrayList<>();
        long count = 1;
        for (Map.Entry<String, ValueList> constant : lists().entrySet()) {
            List<String> values = constant.getValue().values(model, MOST_COMBINATIONS + 1);
            count *= values.size();
            checkArgument(
                    count <= MOST_COMBINATIONS,
                    "--set gives more than %s combinations of values; take larger steps, as in 2000..2400:50",
                    Wording.number(MOST_COMBINATIONS));
            choices.add(Lists.transform(values, value -> Map.entry(constant.getKey(), value)));
        }
        return Lists.cartesianProduct(choices).stream()
                .<Map<String, String>>map(ImmutableMap::copyOf)
                .toList();
    }

    /** For a command that takes one value for each constant. */
    public Sources addTo(Sources model) {
        checkArgument(
                varied().isEmpty(), "only check and submit take several values for a constant; give --set one value");
        return model.setting(values());
    }
}
