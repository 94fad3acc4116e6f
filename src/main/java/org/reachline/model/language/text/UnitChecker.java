package org.reachline.model.language.text;

import com.google.common.collect.Iterables;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Numeral.Dimension;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;

/**
 * In a model with a unit, checks that times stand where times belong, and nowhere else. So a bare number that was left over from
 * another unit is refused. Not thread-safe.
 */
public final class UnitChecker {
    private final Namespace<MemberBlock> modules;
    private final Set<Use> checked = new HashSet<>();
    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);

    private record Use(MemberBlock block, List<Dimension> arguments, Constants constants) {
        Dimension of(Name name) {
            return block.parameters.has(name)
                    ? arguments.get(block.parameters.indexOf(name))
                    : constants.dimension(name);
        }
    }

    UnitChecker(Namespace<MemberBlock> modules) {
        this.modules = modules;
    }

    /** The block's names must have been checked, and its nesting be within the limit. */
    void check(MemberBlock block) {
        check(new Use(block, Collections.nCopies(block.parameters.size(), Dimension.EITHER), block.constants), "");
    }

    private void check(Use use, String context) {
        if (!checked.add(use)) {
            return;
        }
        MemberBlock block = use.block();
        budget.spend(block.ownElements(), block.name.location());
        Consumer<Operand> count = number -> require(Dimension.COUNT, number, use::of, context);
        Consumer<Operand> time = number -> require(Dimension.TIME, number, use::of, context);
        block.places.values().forEach(place -> count.accept(place.tokens()));
        for (Member.Transition transition : block.transitions.values()) {
            for (Member.Arc arc : Iterables.concat(transition.takes(), transition.puts())) {
                count.accept(arc.weight());
                time.accept(arc.earliest());
                Stream.ofNullable(arc.latest()).forEach(time);
            }
            thresholds(transition.guard()).forEach(count);
        }
        for (Member.ConditionOutput output : Iterables.filter(block.outputs.values(), Member.ConditionOutput.class)) {
            thresholds(output.value()).forEach(count);
        }
        Stream.concat(
                        block.invariants.values().stream()
                                .flatMap(rule -> rule.formula().operands()),
                        block.properties.values().stream()
                                .flatMap(rule -> rule.declared().operands()))
                .filter(term -> !(term instanceof Reference path && block.places.has(path.first())))
                .forEach(count);
        block.properties.values().forEach(rule -> bounds(rule.declared()).forEach(time));
        for (Member.Instance instance : block.instances.values()) {
            check(
                    new Use(
                            modules.get(instance.module()),
                            instance.arguments().stream()
                                    .map(argument -> dimension(argument, use::of))
                                    .toList(),
                            use.constants()),
                    ", in instance " + instance.name() + " (" + instance.name().location() + ")");
        }
    }

    /** Checks a property of the top level, or a query. */
    static void check(Declaration.Property property, Constants constants) {
        bounds(property).forEach(bound -> require(Dimension.TIME, bound, constants::dimension, ""));
        checkCounts(property.operands(), constants);
    }

    /** Checks the terms of a formula that stands outside all modules. */
    static void checkCounts(Stream<Operand> terms, Constants constants) {
        terms.forEach(term -> require(Dimension.COUNT, term, constants::dimension, ""));
    }

    private static Stream<Operand> bounds(Declaration.Property property) {
        return Stream.concat(Stream.ofNullable(property.least()), Stream.ofNullable(property.limit()));
    }

    private static Stream<Operand> thresholds(Member.Condition condition) {
        return condition.tests().flatMap(test -> Stream.ofNullable(test.threshold()));
    }

    private static void require(Dimension wanted, Operand number, Function<Name, Dimension> names, String context) {
        Dimension actual = dimension(number, names);
        if (actual != wanted && actual != Dimension.EITHER) {
            String subject = number instanceof Reference name ? name.first().toString() : "this";
            throw new ModelException(
                    number.location(),
                    subject
                            + (wanted == Dimension.TIME
                                    ? " is a bare number, but the model has a unit, so a time is written as in 350ms or 2s"
                                    : " is a time, but a number of tokens is needed")
                            + context);
        }
    }

    /** Returns what a number measures. Throws {@link ModelException} if its arithmetic has no meaning. */
    public static Dimension dimension(Operand number, Function<Name, Dimension> names) {
        return switch (number) {
            case Numeral numeral -> numeral.dimension();
            case Reference path -> path.isLocal() ? names.apply(path.first()) : Dimension.COUNT;
            case Arithmetic(Operand first, List<Arithmetic.Operation> rest) -> {
                Dimension result = dimension(first, names);
                for (Arithmetic.Operation operation : rest) {
                    result = combine(result, operation, dimension(operation.operand(), names));
                }
                yield result;
            }
        };
    }

    private static Dimension combine(Dimension left, Arithmetic.Operation operation, Dimension right) {
        Location location = operation.operand().location();
        if (operation.operator() == Arithmetic.Operator.TIMES) {
            if (left == Dimension.TIME && right == Dimension.TIME) {
                throw new ModelException(location, "two times cannot be multiplied");
            }
            return left == Dimension.TIME || right == Dimension.TIME
                    ? Dimension.TIME
                    : left == right ? left : Dimension.EITHER;
        }
        if (left != right && left != Dimension.EITHER && right != Dimension.EITHER) {
            throw new ModelException(location, "this mixes a time with a bare number; write a time as in 350ms or 2s");
        }
        return left == Dimension.EITHER ? right : left;
    }
}
