package org.reachline.model.language.expansion;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.DeclaredName;
import org.reachline.model.language.syntax.Index;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Statement;

/**
 * A model's named ranges, enumerations and modes. Their values may use constants, so a configuration may have others than the top level.
 * Those of a mode say which configurations there are, and are the same everywhere.
 */
final class Types {
    /**
     * One value of an enumeration or a mode.
     *
     * @param assignments the constants that it sets in a configuration that has it
     */
    record Value(Name name, Statement.Enumeration type, Index index, List<SetLines.Line> assignments) {}

    private final ExpandedText model;
    private final Map<String, Name> names = new HashMap<>();
    private final Map<String, Statement> declared = new LinkedHashMap<>();

    /** The enumerations that have a value, by its name without indices. */
    private final ListMultimap<String, Statement.Enumeration> owners = ArrayListMultimap.create();

    private final Map<String, Shaped<Map<String, Value>>> written = new HashMap<>();
    private final Supplier<List<Shaped<Map<String, Value>>>> varying = Suppliers.memoize(() -> enumerations().stream()
            .filter(type -> !type.isMode())
            .map(this::shaped)
            .filter(Shaped::varies)
            .toList());
    private final Table<ConstantCache, String, List<Value>> byName = HashBasedTable.create();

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

    /** Returns the values of a type or mode at a site outside all modules, which learns what has decided them. */
    Optional<List<Index>> valuesOf(Name name, Site site) {
        return switch (declared.get(name.text())) {
            case Statement.Subrange range -> {
                model.budget.spend(range.length(), name.location());
                yield Optional.of(range.values().in(site.scope()));
            }
            case Statement.Enumeration enumeration -> {
                if (!enumeration.isMode()) {
                    shaped(enumeration).in(site.constants).sizes().forEach(site.sizes::putIfAbsent);
                }
                yield Optional.of(values(enumeration, site.constants).values().stream()
                        .map(Value::index)
                        .toList());
            }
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

    /** Returns the values of this name. Several enumerations may have one. A name of the top level can be used everywhere. */
    List<Value> named(Name name, ConstantCache constants) {
        if (!owners.containsKey(name.array())) {
            return List.of();
        }
        List<Value> found = byName.get(constants, name.text());
        if (found == null) {
            model.budget.spend(owners.get(name.array()).size(), name.location());
            found = owners.get(name.array()).stream()
                    .flatMap(type -> Stream.ofNullable(values(type, constants).get(name.text())))
                    .toList();
            byName.put(constants, name.text(), found);
        }
        return found.isEmpty() && !constants.equals(model.top.constants) ? named(name, model.top.constants) : found;
    }

    Optional<Value> modeValue(Name name) {
        return named(name, model.top.constants).stream()
                .findFirst()
                .filter(value -> value.type().isMode());
    }

    /** Returns the values of each mode. */
    List<Collection<Value>> modes() {
        return enumerations().stream()
                .filter(Statement.Enumeration::isMode)
                .map(mode -> values(mode, model.top.constants).values())
                .toList();
    }

    /** Whether a value's name alone does not tell its position: another enumeration, or the top level, has it elsewhere. */
    boolean needsPosition(Index value, Location location) {
        List<Value> namesakes = named(new Name(value.text(), location), model.top.constants);
        return namesakes.isEmpty() || !namesakes.stream().map(Value::index).allMatch(value::equals);
    }

    /** Returns the number that a value stands for. A name that is none is taken for a misspelt constant. */
    int position(Name name, ConstantCache constants) {
        List<Value> values = named(name, constants);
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
        for (Statement.Enumeration type : enumerations()) {
            for (Value value : values(type, model.top.constants).values()) {
                Name name = value.name();
                List<Value> namesakes = named(name, model.top.constants);
                Value first = namesakes.getFirst();
                model.constants.find(name, model.top.constants).ifPresent(constant -> {
                    throw name.repeats(constant.constant());
                });
                value.assignments().forEach(line -> line.at(model.top).forEach(this::requireArray));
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

    /** Which elements an array has is known only in a configuration. */
    private void requireArray(Statement.Assignment line) {
        if (!model.constants.arrays().contains(line.constant().array())) {
            throw line.constant().unknown("constant", model.constantNames());
        }
    }

    /** Returns the values that may stand for another number in a configuration than at the top level. */
    Collection<Name> positionsChangedIn(ConstantCache constants) {
        Map<String, Name> changed = new LinkedHashMap<>();
        for (Shaped<Map<String, Value>> type : Iterables.filter(varying.get(), one -> one.differsIn(constants))) {
            type.in(constants).written().values().stream()
                    .filter(value -> needsPosition(value.index(), value.name().location()))
                    .forEach(value -> changed.put(value.name().text(), value.name()));
        }
        return changed.values();
    }

    private List<Statement.Enumeration> enumerations() {
        return ImmutableList.copyOf(Iterables.filter(declared.values(), Statement.Enumeration.class));
    }

    private Map<String, Value> values(Statement.Enumeration type, ConstantCache constants) {
        return shaped(type).in(type.isMode() ? model.top.constants : constants).written();
    }

    private Shaped<Map<String, Value>> shaped(Statement.Enumeration type) {
        return written.computeIfAbsent(
                type.name().text(), _ -> new Shaped<>(model, "type", type.name(), scope -> writeOut(type, scope)));
    }

    private static Map<String, Value> writeOut(Statement.Enumeration type, Bindings scope) {
        Map<String, Value> values = new LinkedHashMap<>();
        for (Statement.Value value : type.values()) {
            for (DeclaredName.Element element : value.name().elements(scope, value.length())) {
                Name name = element.name();
                Index index = new Index(name.text(), values.size());
                Value earlier = values.put(
                        name.text(), new Value(name, type, index, SetLines.linesOf(value.assignments(), element)));
                if (earlier != null) {
                    throw name.repeats(earlier.name());
                }
            }
        }
        return values;
    }
}
