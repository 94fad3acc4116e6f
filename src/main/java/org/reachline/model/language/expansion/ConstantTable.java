package org.reachline.model.language.expansion;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Statement;

/** The definitions of a model's constants, as the top level or a configuration reads their indices. */
final class ConstantTable {
    private final ExpandedText model;
    private final Map<String, Integer> replaced;
    private final ListMultimap<String, Statement.Constant> byArray =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    private final Map<String, Shaped<Map<String, Member.Assignment>>> written = new HashMap<>();
    private final Supplier<List<Shaped<Map<String, Member.Assignment>>>> varying = Suppliers.memoize(
            () -> arrays().stream().map(this::elements).filter(Shaped::varies).toList());

    ConstantTable(ExpandedText model, Map<String, Integer> replaced) {
        this.model = model;
        this.replaced = replaced;
    }

    void declare(Statement.Constant constant) {
        byArray.put(constant.array().text(), constant);
    }

    /** Returns the names of those whose values come from outside the text. */
    Set<String> replaced() {
        return replaced.keySet();
    }

    /** An element that only the top level's ranges have keeps its definition everywhere, since modules and bases may name it. */
    Optional<Member.Assignment> find(Name name, ConstantCache constants) {
        if (!byArray.containsKey(name.array())) {
            return Optional.empty();
        }
        Shaped<Map<String, Member.Assignment>> array = elements(name.array());
        return Optional.ofNullable(array.in(constants).written().get(name.text()))
                .or(() -> Optional.ofNullable(array.atTopLevel().written().get(name.text())));
    }

    /** Returns the names without indices. */
    Set<String> arrays() {
        return byArray.keySet();
    }

    /** Returns the definitions of the top level. */
    List<Member.Assignment> all() {
        return arrays().stream()
                .flatMap(array -> elements(array).atTopLevel().written().values().stream())
                .toList();
    }

    /** Returns those that a configuration's constants write out in another way, or not at all. */
    List<Name> changedIn(ConstantCache constants) {
        List<Name> changed = new ArrayList<>();
        for (Shaped<Map<String, Member.Assignment>> array : varying.get()) {
            Map<String, Member.Assignment> usual = array.atTopLevel().written();
            try {
                if (array.differsIn(constants)) {
                    array.in(constants).written().values().stream()
                            .filter(line ->
                                    !line.equals(usual.get(line.constant().text())))
                            .forEach(line -> changed.add(line.constant()));
                }
            } catch (ModelException toldWhereItIsRead) {
                usual.values().forEach(line -> changed.add(line.constant()));
            }
        }
        return changed;
    }

    private Shaped<Map<String, Member.Assignment>> elements(String array) {
        List<Statement.Constant> lines = byArray.get(array);
        return written.computeIfAbsent(
                array,
                _ -> new Shaped<>(model, "an index of", lines.getFirst().array(), scope -> writeOut(lines, scope)));
    }

    private Map<String, Member.Assignment> writeOut(List<Statement.Constant> lines, Bindings scope) {
        Map<String, Member.Assignment> elements = new LinkedHashMap<>();
        for (Statement.Constant line : lines) {
            for (Statement.Assignment assignment : line.elements().in(scope)) {
                Member.Assignment element = assignment.in(assignment.scope());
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
