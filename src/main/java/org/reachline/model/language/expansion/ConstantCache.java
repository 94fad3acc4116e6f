package org.reachline.model.language.expansion;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;

/** The values of the constants at the top level, or in one configuration, as far as loops and indices need them. Not thread-safe. */
final class ConstantCache {
    private final ExpandedText model;

    /** The definitions that replace those of the top level, by their constant. */
    final Map<String, Member.Assignment> assignments;

    private final Map<String, Integer> known = new HashMap<>();

    ConstantCache(ExpandedText model, Map<String, Member.Assignment> assignments) {
        this.model = model;
        this.assignments = assignments;
    }

    /** Returns the number that a constant or the value of an enumeration stands for. */
    int of(Name name) {
        Integer value = known.get(name.text());
        if (value == null) {
            Optional<Member.Assignment> definition = model.constants.find(name);
            if (definition.isEmpty()) {
                return model.types.position(name);
            }
            Operand number =
                    assignments.getOrDefault(name.text(), definition.get()).value();
            value = model.inProgress.enter("constant", name, 1, () -> evaluate(number));
            known.put(name.text(), value);
        }
        return value;
    }

    /** The names come first, so that the stack never holds the parentheses of several definitions. */
    private int evaluate(Operand number) {
        List<Operand> terms = number.terms().toList();
        model.budget.spend(terms.size(), number.location());
        for (Reference name : Iterables.filter(terms, Reference.class)) {
            var _ = of(name.first());
        }
        return Arithmetic.evaluate(number, this::of);
    }
}
