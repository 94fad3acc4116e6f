package org.reachline.model.language.expansion;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;
import org.reachline.model.language.syntax.Statement;
import org.reachline.model.language.text.UnitChecker;

/**
 * The values of the constants at the top level, or in one configuration. All that a definition reads, its indices too, has the value
 * that it has here. Not thread-safe.
 */
final class ConstantCache {
    private final ExpandedText model;

    /** The definitions that replace those of the top level, by their constant. */
    final Map<String, Statement.Assignment> assignments;

    private final Map<String, Numeral> known = new HashMap<>();

    ConstantCache(ExpandedText model, Map<String, Statement.Assignment> assignments) {
        this.model = model;
        this.assignments = assignments;
    }

    /** Returns the number that a constant or the value of an enumeration stands for. */
    int of(Name name) {
        return numeral(name).value();
    }

    Numeral.Dimension dimension(Name name) {
        return isConstant(name) ? numeral(name).dimension() : Numeral.Dimension.COUNT;
    }

    boolean isConstant(Name name) {
        return assignments.containsKey(name.text())
                || model.constants.find(name, this).isPresent();
    }

    /** Returns the first of some constants that has another value here. Those after it may not exist here. */
    Optional<Site.Size> firstChanged(Map<String, Site.Size> sizes) {
        for (Site.Size size : sizes.values()) {
            model.budget.spend(1, size.use().location());
            if (of(size.use()) != size.value()) {
                return Optional.of(size);
            }
        }
        return Optional.empty();
    }

    /** Returns the definitions that are not the top level's: those that are set, and those whose indices or positions follow from them. */
    List<Member> ownDefinitions() {
        if (assignments.isEmpty()) {
            return List.of();
        }
        List<Member> own = new ArrayList<>();
        assignments.values().forEach(line -> own.add(writeOut(line)));
        for (Name name : Iterables.concat(model.constants.changedIn(this), model.types.positionsChangedIn(this))) {
            if (!assignments.containsKey(name.text())) {
                own.add(new Member.DerivedConstant(name, valueOrMistake(name)));
            }
        }
        return own;
    }

    private Supplier<Numeral> valueOrMistake(Name name) {
        try {
            return Suppliers.ofInstance(numeral(name));
        } catch (ModelException mistake) {
            return () -> {
                throw mistake;
            };
        }
    }

    private Member.Assignment writeOut(Statement.Assignment line) {
        return line.in(((Bindings) line.scope()).at(Site.outsideModules(model, this)));
    }

    private Numeral numeral(Name name) {
        Numeral value = known.get(name.text());
        if (value == null) {
            if (!isConstant(name)) {
                return new Numeral(model.types.position(name, this), name.location());
            }
            value = model.inProgress.enter("constant", name, 1, () -> evaluate(definition(name)));
            known.put(name.text(), value);
        }
        return value;
    }

    private Operand definition(Name constant) {
        Statement.Assignment line = assignments.get(constant.text());
        return (line == null ? model.constants.find(constant, this).orElseThrow() : writeOut(line)).value();
    }

    /** The names come first, so that the stack never holds the parentheses of several definitions. */
    private Numeral evaluate(Operand number) {
        List<Operand> terms = number.terms().toList();
        model.budget.spend(terms.size(), number.location());
        for (Reference name : Iterables.filter(terms, Reference.class)) {
            var _ = of(name.first());
        }
        return new Numeral(
                Arithmetic.evaluate(number, this::of),
                number.location(),
                UnitChecker.dimension(number, this::dimension));
    }
}
