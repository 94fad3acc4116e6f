package org.reachline.model.language.expansion;

import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.language.syntax.DeclaredName;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Index;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Statement;

/** A place where text is read: the top level, one configuration, or one module with given sizes. Not thread-safe. */
final class Site {
    final ExpandedText model;
    final ConstantCache constants;

    /** The value of each constant that has decided what is declared here, and where it first did. */
    final Map<String, Size> sizes = new LinkedHashMap<>();

    /** The loop variables that a formula has read as numbers, by their name. */
    final Map<String, Name> variablesInFormulas = new HashMap<>();

    /** Those of a module's parameters that may decide what it declares. */
    private final Map<String, Index> parameters;

    private final ListMultimap<String, Statement.Condition> conditions;
    private final Map<String, Map<String, Condition>> conditionsByArray = new HashMap<>();

    record Size(Name use, int value) {}

    private record Condition(DeclaredName.Element element, Statement.Condition statement) {}

    Site(
            ExpandedText model,
            ConstantCache constants,
            Map<String, Index> parameters,
            ListMultimap<String, Statement.Condition> conditions) {
        this.model = model;
        this.constants = constants;
        this.parameters = parameters;
        this.conditions = conditions;
    }

    static Site outsideModules(ExpandedText model, ConstantCache constants) {
        return new Site(model, constants, Map.of(), model.conditions);
    }

    /** Returns its scope outside all loops. */
    Bindings scope() {
        return Bindings.outermost(this);
    }

    /** Returns what a name that is no loop variable stands for in an index. Of a named value only the name is meant. */
    Index valueOf(Name name) {
        Index argument = parameters.get(name.text());
        if (argument != null) {
            return argument;
        }
        List<Types.Value> values = constants.isConstant(name) ? List.of() : model.types.named(name, constants);
        return values.isEmpty() ? Index.of(numberOf(name)) : values.getFirst().index();
    }

    /** Throws if a formula has read a loop variable that has the name of this place. */
    void rejectVariableNamed(String place) {
        Name variable = variablesInFormulas.get(place);
        if (variable != null) {
            throw variable.error(variable + " could be the loop's variable or the place; rename the variable");
        }
    }

    boolean hasParameter(Name name) {
        return parameters.containsKey(name.text());
    }

    int numberOf(Name name) {
        Index argument = parameters.get(name.text());
        if (argument != null) {
            return argument.number();
        }
        int value = constants.of(name);
        sizes.putIfAbsent(name.text(), new Size(name, value));
        return value;
    }

    /** A named range stands at the top level, so no parameter hides its constants. */
    Optional<List<Index>> valuesOf(Name type) {
        if (parameters.containsKey(type.text())) {
            return Optional.empty();
        }
        Site outside = outsideModules(model, constants);
        Optional<List<Index>> values = model.types.valuesOf(type, outside);
        outside.sizes.forEach(sizes::putIfAbsent);
        return values;
    }

    Optional<Expression> condition(Name name, int depth) {
        if (!conditions.containsKey(name.array())) {
            return Optional.empty();
        }
        Map<String, Condition> elements = elementsOf(name.array());
        Condition condition = elements.get(name.text());
        if (condition == null) {
            throw name.unknown("condition", elements.keySet());
        }
        model.budget.spend(condition.statement().length(), name.location());
        return Optional.of(model.inProgress.enter(
                "condition",
                name,
                depth + 1,
                () -> condition.statement().formula().in(condition.element().scope())));
    }

    /** Writes out each named condition, so that one that nothing uses is checked too. */
    void checkConditions() {
        for (String array : conditions.keySet()) {
            elementsOf(array).values().forEach(one -> {
                var _ = condition(one.element().name(), 0);
            });
        }
    }

    private Map<String, Condition> elementsOf(String array) {
        return conditionsByArray.computeIfAbsent(array, _ -> {
            Map<String, Condition> elements = new LinkedHashMap<>();
            for (Statement.Condition line : conditions.get(array)) {
                for (DeclaredName.Element element : line.name().elements(scope(), line.length())) {
                    Condition earlier = elements.put(element.name().text(), new Condition(element, line));
                    if (earlier != null) {
                        throw element.name().repeats(earlier.element().name());
                    }
                }
            }
            return elements;
        });
    }
}
