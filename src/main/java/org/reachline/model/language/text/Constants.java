package org.reachline.model.language.text;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Reference;

/** The constants of all files, or their values in a configuration that sets some. Not thread-safe. */
final class Constants {
    private final Namespace<Declaration.Constant> declared = new Namespace<>("constant");
    private final Map<String, Integer> values = new HashMap<>();
    private final Map<String, Numeral.Dimension> dimensions = new HashMap<>();

    void declare(Declaration.Constant constant) {
        declared.declare(constant.name(), constant);
    }

    /** Works out every constant, once all are declared. */
    void resolve() {
        Set<Integer> partsFirst = DependencyOrder.of(
                IntStream.range(0, declared.size()).boxed().toList(),
                index -> at(index)
                        .value()
                        .terms()
                        .filter(Reference.class::isInstance)
                        .map(name -> declared.indexOf(((Reference) name).first()))
                        .toList(),
                cycle -> at(cycle.getFirst())
                        .name()
                        .error("a constant is defined through itself: "
                                + DependencyOrder.describe(
                                        cycle, index -> at(index).name().text())));
        for (int index : partsFirst) {
            Declaration.Constant constant = at(index);
            values.put(constant.name().text(), Arithmetic.evaluate(constant.value(), this::value));
            dimensions.put(constant.name().text(), UnitChecker.dimension(constant.value(), this::dimension));
        }
    }

    /** Returns the constants of a configuration with these members. They are this object if it sets none. */
    Constants in(List<Member> configuration, LimitedTotal budget) {
        Map<String, Member.Assignment> assignments = Maps.uniqueIndex(
                Iterables.filter(configuration, Member.Assignment.class),
                line -> line.constant().text());
        if (assignments.isEmpty()) {
            return this;
        }
        Constants own = new Constants();
        for (String name : Sets.union(declared.names(), assignments.keySet())) {
            Member.Assignment line = assignments.get(name);
            Declaration.Constant valid = line == null
                    ? declared.find(name).orElseThrow()
                    : new Declaration.Constant(line.constant(), line.value());
            own.declare(valid);
            budget.spend(valid.value().terms().count(), valid.name().location());
        }
        own.resolve();
        return own;
    }

    /** A name that is no constant is taken for a place. */
    Numeral.Dimension dimension(Name name) {
        return dimensions.getOrDefault(name.text(), Numeral.Dimension.COUNT);
    }

    private Declaration.Constant at(int index) {
        return declared.values().get(index);
    }

    boolean has(Name name) {
        return declared.has(name);
    }

    Set<String> names() {
        return declared.names();
    }

    int value(Name constant) {
        return requireNonNull(values.get(constant.text()));
    }
}
