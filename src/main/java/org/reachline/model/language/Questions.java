package org.reachline.model.language;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import java.text.Normalizer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.language.iec.files.BlockOptions;

/**
 * What is asked of a model from outside its own text.
 *
 * @param formulas the name, among the model's files, of a Model Checking Contest formula file
 * @param query a formula whose states are to be counted, in place of judging any property
 * @param knownByName whether a finding that the old model has too is known even if its line has changed
 * @param accept the requirements whose changes a comparison accepts. They are sorted, like the constants.
 * @param only the configurations, instances and requirements to which the check is confined, sorted; empty for all
 * @param constants values that replace those of the model's constants. They are sorted, since a job's identity has them.
 * @param ignoreToolData the tools whose unknown data in a PNML net is taken for layout
 * @param blockOptions the lines of {@link BlockOptions}, for a model that is a file of IEC 61499
 * @param times further such values, which are times as they were written. Only the model's reader can tell whether they fit its unit.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Questions(
        @Nullable String formulas,
        @Nullable String query,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean knownByName,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> accept,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Integer> constants,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> ignoreToolData,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> only,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> blockOptions,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> times) {
    public static final Questions NONE =
            new Questions(null, null, false, List.of(), Map.of(), List.of(), List.of(), List.of(), Map.of());

    public Questions(
            @Nullable String formulas,
            @Nullable String query,
            boolean knownByName,
            @Nullable List<String> accept,
            @Nullable Map<String, Integer> constants,
            @Nullable List<String> ignoreToolData,
            @Nullable List<String> only,
            @Nullable List<String> blockOptions,
            @Nullable Map<String, String> times) {
        this.formulas = formulas;
        this.query = query;
        this.knownByName = knownByName;
        this.accept = sortedNames(accept, "a change can only be accepted by its name");
        this.only = sortedNames(only, "--only needs a name");
        checkArgument(query == null || this.only.isEmpty(), "a query cannot be confined by 'only'");
        this.ignoreToolData = ignoreToolData == null ? List.of() : List.copyOf(ignoreToolData);
        this.blockOptions = blockOptions == null ? List.of() : new BlockOptions(blockOptions).lines();
        SortedMap<String, Integer> sorted = new TreeMap<>();
        if (constants != null) {
            constants.forEach((name, value) -> {
                checkArgument(
                        value != null && value >= 0,
                        "the constant %s needs a whole number from 0 to %s",
                        name,
                        Integer.MAX_VALUE);
                checkArgument(sorted.put(normalized(name), value) == null, "the constant %s is set twice", name);
            });
        }
        this.constants = Collections.unmodifiableSortedMap(sorted);
        SortedMap<String, String> written = new TreeMap<>();
        if (times != null) {
            times.forEach((name, time) -> {
                checkArgument(
                        time != null && ClockUnit.isTime(time), "the constant %s needs a time such as 350ms", name);
                checkArgument(
                        written.put(normalized(name), time) == null && !sorted.containsKey(normalized(name)),
                        "the constant %s is set twice",
                        name);
            });
        }
        this.times = Collections.unmodifiableSortedMap(written);
    }

    private static List<String> sortedNames(@Nullable List<String> given, String ifBlank) {
        List<String> names = given == null ? List.of() : given;
        checkArgument(names.stream().allMatch(name -> name != null && !name.isBlank()), ifBlank);
        return names.stream()
                .map(name -> normalized(name.strip()))
                .distinct()
                .sorted()
                .toList();
    }

    public Questions confinedTo(List<String> names) {
        return new Questions(
                formulas, query, knownByName, accept, constants, ignoreToolData, names, blockOptions, times);
    }

    /** Leaves out what confines a check, and what only a comparison asks. */
    public Questions ofWholeModel() {
        return new Questions(
                formulas, query, false, List.of(), constants, ignoreToolData, List.of(), blockOptions, times);
    }

    Questions withFormulas(String file) {
        return new Questions(file, query, knownByName, accept, constants, ignoreToolData, only, blockOptions, times);
    }

    public Questions withKnownByName() {
        return new Questions(formulas, query, true, accept, constants, ignoreToolData, only, blockOptions, times);
    }

    public Questions accepting(List<String> names) {
        return new Questions(formulas, query, knownByName, names, constants, ignoreToolData, only, blockOptions, times);
    }

    Questions withBlockOptions(List<String> lines) {
        return new Questions(formulas, query, knownByName, accept, constants, ignoreToolData, only, lines, times);
    }

    /** The tools are added to any that are ignored already. */
    Questions ignoring(List<String> tools) {
        List<String> all =
                Stream.concat(ignoreToolData.stream(), tools.stream()).toList();
        return new Questions(formulas, query, knownByName, accept, constants, all, only, blockOptions, times);
    }

    /** Takes whole numbers and times as a user writes them. They replace any that were set for the same constants. */
    Questions setting(Map<String, String> values) {
        Map<String, String> given = new TreeMap<>();
        values.forEach((name, value) ->
                checkArgument(given.put(normalized(name), value) == null, "the constant %s is set twice", name));
        Map<String, String> all = settings();
        all.putAll(given);
        return new Questions(
                formulas,
                query,
                knownByName,
                accept,
                Maps.transformValues(Maps.filterValues(all, value -> !ClockUnit.isTime(value)), Integer::valueOf),
                ignoreToolData,
                only,
                blockOptions,
                Maps.filterValues(all, ClockUnit::isTime));
    }

    /** Returns the value of each constant that is set, as it was written. */
    public Map<String, String> settings() {
        Map<String, String> all = new TreeMap<>(Maps.transformValues(constants, String::valueOf));
        all.putAll(times);
        return all;
    }

    /** Returns a name in the form that it has in a model's text. */
    public static String normalized(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFC);
    }
}
