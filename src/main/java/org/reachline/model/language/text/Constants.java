package org.reachline.model.language.text;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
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

    /** Why some have no value in this configuration. */
    private final Map<String, ModelException> mistakes = new HashMap<>();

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
            Iterables.filter(constant.value().terms().toList(), Reference.class)
                    .forEach(part -> Optional.ofNullable(mistakes.get(part.text()))
                            .ifPresent(mistake -> mistakes.put(constant.name().text(), mistake)));
            if (!hasValue(constant.name())) {
                continue;
            }
            values.put(constant.name().text(), Arithmetic.evaluate(constant.value(), this::value));
            dimensions.put(constant.name().text(), UnitChecker.dimension(constant.value(), this::dimension));
        }
    }

    /** Returns the constants of a configuration. They are this object if it sets none. */
    Constants in(Declaration.Configuration configuration, LimitedTotal budget) {
        List<Member.Assignment> assignments =
                ImmutableList.copyOf(Iterables.filter(configuration.members(), Member.Assignment.class));
        if (assignments.isEmpty()) {
            return this;
        }
        Constants own = new Constants();
        Map<String, Declaration.Constant> valid = new LinkedHashMap<>();
        declared.values().forEach(constant -> valid.put(constant.name().text(), constant));
        assignments.forEach(
                line -> valid.put(line.constant().text(), new Declaration.Constant(line.constant(), line.value())));
        for (Member.DerivedConstant line : Iterables.filter(configuration.members(), Member.DerivedConstant.class)) {
            Name name = line.constant();
            Numeral value = new Numeral(0, name.location());
            try {
                value = line.value().get();
            } catch (ModelException mistake) {
                own.mistakes.put(
                        name.text(),
                        new ModelException(
                                mistake,
                                " (for %s in %s)"
                                        .formatted(
                                                name.text(),
                                                configuration.name().text())));
            }
            valid.put(name.text(), new Declaration.Constant(name, value));
        }
        for (Declaration.Constant constant : valid.values()) {
            own.declare(constant);
            budget.spend(constant.value().terms().count(), constant.name().location());
        }
        own.resolve();
        assignments.forEach(line -> {
            var _ = own.value(line.constant());
        });
        return own;
    }

    /** Returns the constants with which modules are read on their own. They also have the elements that only some configurations have. */
    Constants forModules(Iterable<Declaration.Configuration> configurations) {
        LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);
        Constants all = new Constants();
        declared.values().forEach(all::declare);
        for (Declaration.Configuration configuration : configurations) {
            List<Name> further = configuration.members().stream()
                    .flatMap(member -> switch (member) {
                        case Member.Assignment line -> Stream.of(line.constant());
                        case Member.DerivedConstant line -> Stream.of(line.constant());
                        default -> Stream.<Name>empty();
                    })
                    .filter(name -> !all.has(name))
                    .toList();
            Constants own = further.isEmpty() ? this : in(configuration, budget);
            further.stream()
                    .filter(own::hasValue)
                    .forEach(name -> all.declare(new Declaration.Constant(
                            name, new Numeral(own.value(name), name.location(), own.dimension(name)))));
        }
        if (all.declared.size() == declared.size()) {
            return this;
        }
        all.resolve();
        return all;
    }

    /** A name that is no constant is taken for a place. */
    Numeral.Dimension dimension(Name name) {
        return dimensions.getOrDefault(
                name.text(), hasValue(name) ? Numeral.Dimension.COUNT : Numeral.Dimension.EITHER);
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

    boolean hasValue(Name constant) {
        return !mistakes.containsKey(constant.text());
    }

    /** Throws {@link ModelException} if it has none here. */
    int value(Name constant) {
        Integer value = values.get(constant.text());
        if (value == null) {
            throw Objects.requireNonNullElseGet(
                    mistakes.get(constant.text()), () -> constant.unknown("constant", names()));
        }
        return value;
    }
}
