package org.reachline.model.language.expansion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;
import org.reachline.model.language.syntax.Statement;

/** The definitions of a model's constants. An array's indices may use other constants, so each is written out when first needed. */
final class ConstantTable {
    private final ExpandedText model;
    private final Map<String, Integer> replaced;
    private final Map<String, List<Statement.Constant>> byArray = new LinkedHashMap<>();
    private final Map<String, Map<String, Member.Assignment>> written = new HashMap<>();

    /** Whether each constant that was asked about is a time. */
    private final Map<String, Boolean> times = new HashMap<>();

    ConstantTable(ExpandedText model, Map<String, Integer> replaced) {
        this.model = model;
        this.replaced = replaced;
    }

    void declare(Statement.Constant constant) {
        byArray.computeIfAbsent(constant.array().text(), _ -> new ArrayList<>()).add(constant);
    }

    /** Returns the names of those whose values come from outside the text. */
    Set<String> replaced() {
        return replaced.keySet();
    }

    Optional<Member.Assignment> find(Name name) {
        return Optional.ofNullable(elements(name.array()).get(name.text()));
    }

    /** Whether a term is a time, or a constant that is defined by one. */
    boolean isTime(Operand term) {
        if (!(term instanceof Reference name)) {
            return term instanceof Numeral numeral && numeral.dimension() == Numeral.Dimension.TIME;
        }
        // The first entry ends a cycle of definitions.
        if (times.putIfAbsent(name.text(), false) == null) {
            times.put(
                    name.text(),
                    find(name.first()).stream()
                            .flatMap(constant -> constant.value().terms())
                            .anyMatch(this::isTime));
        }
        return times.getOrDefault(name.text(), false);
    }

    /** Returns the names without indices. */
    Set<String> arrays() {
        return byArray.keySet();
    }

    List<Member.Assignment> all() {
        return byArray.keySet().stream()
                .flatMap(array -> elements(array).values().stream())
                .toList();
    }

    private Map<String, Member.Assignment> elements(String array) {
        List<Statement.Constant> lines = byArray.get(array);
        if (lines == null) {
            return Map.of();
        }
        Map<String, Member.Assignment> elements = written.get(array);
        if (elements == null) {
            elements = model.inProgress.enter(
                    "an index of", lines.getFirst().array(), InProgress.WITH_BRACKETS, () -> writeOut(lines));
            written.put(array, elements);
        }
        return elements;
    }

    private Map<String, Member.Assignment> writeOut(List<Statement.Constant> lines) {
        Map<String, Member.Assignment> elements = new LinkedHashMap<>();
        for (Statement.Constant line : lines) {
            for (Member.Assignment element : line.elements().in(model.top.scope())) {
                Name name = element.constant();
                Integer value = replaced.get(name.text());
                Member.Assignment earlier = elements.put(
                        name.text(),
                        value == null
                                ? element
                                : new Member.Assignment(
                                        name,
                                        new Numeral(value, element.value().location(), Numeral.Dimension.EITHER)));
                if (earlier != null) {
                    throw name.repeats(earlier.constant());
                }
            }
        }
        return elements;
    }
}
