package org.reachline.model.language.expansion;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.DeclaredName;
import org.reachline.model.language.syntax.Index;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Scope;
import org.reachline.model.language.syntax.Statement;

/** A model's named ranges, enumerations and modes. Their values may use constants, so each is written out when first needed. */
final class Types {
    /**
     * One value of an enumeration or a mode.
     *
     * @param assignments the constants that it sets in a configuration that has it
     */
    record Value(Name name, Statement.Enumeration type, Index index, List<Member.Assignment> assignments) {}

    private final ExpandedText model;
    private final Map<String, Name> names = new HashMap<>();
    private final Map<String, Statement> declared = new LinkedHashMap<>();

    /** The enumerations that have a value, by its name without indices. */
    private final ListMultimap<String, Statement.Enumeration> owners = ArrayListMultimap.create();

    private final Map<String, Map<String, Value>> written = new HashMap<>();
    private final Map<String, List<Value>> byName = new HashMap<>();

    Types(ExpandedText model) {
        this.model = model;
    }

    void declare(Name name, Statement type) {
        Name earlier = names.putIfAbsent(name.text(), name);
        if (earlier != null) {
            throw name.repeats(earlier);
        }
        declared.put(name.text(), type);
        if (type instanceof Statement.Enumeration enumeration) {
            enumeration.values().stream()
                    .map(value -> value.name().array().text())
                    .distinct()
                    .forEach(array -> owners.put(array, enumeration));
        }
    }

    /** Returns the values of a type or mode. A range is worked out in the scope. */
    Optional<List<Index>> valuesOf(Name name, Scope scope) {
        return switch (declared.get(name.text())) {
            case Statement.Subrange range -> {
                scope.spend(range.length(), name.location());
                yield Optional.of(range.values().in(scope));
            }
            case Statement.Enumeration enumeration ->
                Optional.of(
                        values(enumeration).values().stream().map(Value::index).toList());
            case null, default -> Optional.empty();
        };
    }

    /** Returns the name of the mode that stands after {@code any}. */
    String mode(Name name) {
        if (!isMode(declared.get(name.text()))) {
            throw name.unknown(
                    "mode", Maps.filterValues(declared, Types::isMode).keySet());
        }
        return name.text();
    }

    private static boolean isMode(@Nullable Statement type) {
        return type instanceof Statement.Enumeration enumeration && enumeration.isMode();
    }

    /** Returns the values of this name. Several enumerations may have one. */
    List<Value> named(Name name) {
        if (!owners.containsKey(name.array())) {
            return List.of();
        }
        List<Value> found = byName.get(name.text());
        if (found == null) {
            model.budget.spend(owners.get(name.array()).size(), name.location());
            found = owners.get(name.array()).stream()
                    .flatMap(type -> Stream.ofNullable(values(type).get(name.text())))
                    .toList();
            byName.put(name.text(), found);
        }
        return found;
    }

    Optional<Value> modeValue(Name name) {
        return named(name).stream().findFirst().filter(value -> value.type().isMode());
    }

    /** Returns the number that a value stands for. A name that is none is taken for a misspelt constant. */
    int position(Name name) {
        List<Value> values = named(name);
        if (values.isEmpty()) {
            throw name.unknown("loop variable or constant", Sets.union(model.constants.arrays(), owners.keySet()));
        }
        if (!agree(values)) {
            throw name.error(name + " stands at different positions of several types, so it is no number");
        }
        return values.getFirst().index().number();
    }

    private static boolean agree(List<Value> namesakes) {
        return namesakes.stream()
                .allMatch(value -> value.index().equals(namesakes.getFirst().index()));
    }

    /** Checks all values, and returns a constant for each that stands for one number. */
    List<Declaration.Constant> asConstants() {
        List<Declaration.Constant> constants = new ArrayList<>();
        for (Statement.Enumeration type : Iterables.filter(declared.values(), Statement.Enumeration.class)) {
            for (Value value : values(type).values()) {
                Name name = value.name();
                List<Value> namesakes = named(name);
                Value first = namesakes.getFirst();
                model.constants.find(name).ifPresent(constant -> {
                    throw name.repeats(constant.constant());
                });
                value.assignments().forEach(model.configurations::requireConstant);
                if (first.name().equals(name)) {
                    if (agree(namesakes)) {
                        constants.add(new Declaration.Constant(
                                name, new Numeral(value.index().number(), name.location())));
                    }
                } else if (type.isMode() || first.type().isMode()) {
                    throw name.repeats(first.name());
                }
            }
        }
        return constants;
    }

    private Map<String, Value> values(Statement.Enumeration type) {
        Map<String, Value> values = written.get(type.name().text());
        if (values == null) {
            values = model.inProgress.enter("type", type.name(), InProgress.WITH_BRACKETS, () -> writeOut(type));
            written.put(type.name().text(), values);
        }
        return values;
    }

    private Map<String, Value> writeOut(Statement.Enumeration type) {
        Map<String, Value> values = new LinkedHashMap<>();
        for (Statement.Value value : type.values()) {
            for (DeclaredName.Element element : value.name().elements(model.top.scope(), value.length())) {
                Name name = element.name();
                Index index = new Index(name.text(), values.size());
                Value earlier = values.put(
                        name.text(),
                        new Value(name, type, index, value.assignments().in(element.scope())));
                if (earlier != null) {
                    throw name.repeats(earlier.name());
                }
            }
        }
        return values;
    }
}
