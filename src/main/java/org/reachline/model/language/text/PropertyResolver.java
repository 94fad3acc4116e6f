package org.reachline.model.language.text;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.PropertyExpression;
import org.reachline.model.language.syntax.Reference;
import org.reachline.model.language.text.ConfigurationNames.Kind;

/**
 * Resolves the names in queries and in the properties of the top level, in every configuration of a flat model. A name must fit
 * its use in each configuration that has it: only one that lacks it counts as empty. Not thread-safe.
 */
public final class PropertyResolver implements PropertyNames {
    private final List<Configuration> configurations;
    private final Constants constants;

    /** For each configuration. */
    private final List<ConfigurationNames> meanings;

    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);

    /** For a model without constants or signals. */
    public PropertyResolver(Model model) {
        this(model, new Constants(), List.of());
    }

    PropertyResolver(Model model, Constants constants, List<Signals> signals) {
        configurations = model.configurations();
        this.constants = constants;
        meanings = IntStream.range(0, configurations.size())
                .mapToObj(index -> new ConfigurationNames(
                        configurations.get(index), signals.isEmpty() ? null : signals.get(index)))
                .toList();
    }

    /** Returns the property that counts the states of a formula, or that judges a {@code live} or a {@code leads to}. */
    public Property query(Declaration.Property asked, ClaimScope fairness) {
        if (asked.response() != null || asked.formula() instanceof PropertyExpression.Live) {
            return resolve(asked, fairness);
        }
        StateFormula formula = resolve(asked.formula());
        return new Property(
                Property.QUERY, new Claim.Count(formula, fairness.bearingOn(formula)), Property.QUERY_LOCATION);
    }

    Property resolve(Declaration.Property declared, ClaimScope fairness) {
        Sides sides = sides(declared);
        Claim claim = sides.claim(declared, number -> Arithmetic.evaluate(number, this::constant), fairness);
        Declaration.Property plain = declared.withoutIdleBrackets(
                path -> meanings.stream().anyMatch(own -> own.kindOf(path, true) == Kind.STEP));
        Name name = declared.name();
        requireOwnName(name);
        String spelling = new MemberText(List.of(), constants, Map.of()).formulas(plain);
        return new Property(name.text(), claim, name.location(), spelling, null, "", sides.excused());
    }

    /** Throws {@link ModelException} if the name is that of a built-in property or a kind of warning. */
    public static Property ownProperty(Name name, Claim claim, String spelling) {
        requireOwnName(name);
        return new Property(name.text(), claim, name.location(), spelling, null);
    }

    static void requireOwnName(Name name) {
        if (Allowance.named(name.text()).isPresent()) {
            throw name.error(name + " is the name of a built-in finding; give the property another");
        }
    }

    private int constant(Name name) {
        if (!constants.has(name)) {
            throw name.unknown("constant", constants.names());
        }
        return constants.value(name);
    }

    @Override
    public StateFormula live(Reference path) {

        return StateFormula.allGlobally(StateFormula.existsFinally(fires(path)));
    }

    @Override
    public StateFormula deadlock(PropertyExpression.Deadlock written) {
        if (kinds(new Reference(List.of(written.word())), false).containsKey(Kind.PLACE)) {
            throw written.ambiguous();
        }
        return new StateFormula.Deadlock();
    }

    @Override
    public StateFormula side(PropertyExpression side) {
        if (side instanceof PropertyExpression.Deadlock written
                && kinds(new Reference(List.of(written.word())), true).containsKey(Kind.STEP)) {
            throw written.ambiguous();
        }
        return PropertyNames.super.side(side);
    }

    @Override
    public Optional<StateFormula.Fires> steps(Reference path) {
        Map<Kind, String> kinds = kinds(path, true);
        if (kinds.isEmpty()) {
            throw unknown(path, "place, transition or output", Stream.concat(placeNames(), transitionNames()));
        }
        return kinds.containsKey(Kind.STEP)
                ? Optional.of(new StateFormula.Fires(
                        meanings.stream().map(own -> own.steps(path)).toList()))
                : Optional.empty();
    }

    /** Returns what a path is in those configurations that have it, each kind with the first of them. It is never both a step and a state. */
    private Map<Kind, String> kinds(Reference path, boolean asSide) {
        budget.spend(configurations.size(), path.location());
        Map<Kind, String> kinds = new EnumMap<>(Kind.class);
        meanings.forEach(own -> kinds.putIfAbsent(own.kindOf(path, asSide), own.net.name()));
        kinds.remove(Kind.ABSENT);
        if (kinds.size() > 1 && kinds.containsKey(Kind.STEP)) {
            Kind state = kinds.containsKey(Kind.PLACE) ? Kind.PLACE : Kind.CONDITION;
            throw path.first()
                    .error(
                            "'%s' is a step in %s and %s in %s; rename one of them, or move the property into a module or configuration"
                                    .formatted(path.text(), kinds.get(Kind.STEP), state.phrase, kinds.get(state)));
        }
        return kinds;
    }

    /** Returns the transition that has this path, in each configuration. */
    StateFormula.Fires transition(Reference path) {
        budget.spend(configurations.size(), path.location());
        StateFormula.Fires found = new StateFormula.Fires(meanings.stream()
                .map(own -> own.transition(path).stream().toList())
                .toList());
        if (found.isEmpty()) {
            throw unknown(path, "transition", transitionNames());
        }
        return found;
    }

    private Stream<String> placeNames() {
        return configurations.stream().flatMap(net -> net.places().stream()).map(Place::name);
    }

    private Stream<String> transitionNames() {
        return configurations.stream()
                .flatMap(net -> net.transitions().stream())
                .map(Transition::name);
    }

    @Override
    public StateFormula in(Name name) {
        budget.spend(configurations.size(), name.location());
        List<String> names = Lists.transform(configurations, Configuration::name);
        if (!names.contains(name.text())) {
            throw name.unknown("configuration", names);
        }
        return new StateFormula.Marking(names.stream()
                .map(own -> own.equals(name.text()) ? Formula.always() : new Formula.Not(Formula.always()))
                .toList());
    }

    @Override
    public StateFormula atom(Expression test) {
        test.operands().forEach(operand -> {
            if (operand instanceof Reference path && (test instanceof Expression.Marked || !isConstant(path))) {
                requireState(path, test instanceof Expression.Marked);
            } else {
                budget.spend(configurations.size(), operand.location());
            }
        });
        return new StateFormula.Marking(meanings.stream()
                .map(own -> Formulas.flatten(test, operands -> sum(operands, own), own::condition, own::spread))
                .toList());
    }

    private void requireState(Reference path, boolean alone) {
        Map<Kind, String> kinds = kinds(path, false);
        if (kinds.isEmpty()) {
            throw unknown(path, "place", placeNames());
        }
        if (kinds.containsKey(Kind.STEP)) {
            throw path.first()
                    .error("'%s' is a step, which only fits alone on a side of 'leads to'".formatted(path.text()));
        }
        if (!alone && kinds.containsKey(Kind.CONDITION)) {
            throw path.first()
                    .error("only places can be added and compared, and '%s' is a condition output in %s"
                            .formatted(path.text(), kinds.get(Kind.CONDITION)));
        }
    }

    /** A place that the configuration lacks holds no tokens. */
    private Formula.Sum sum(List<Operand> operands, ConfigurationNames own) {
        List<Integer> summed = new ArrayList<>();
        long constant = 0;
        for (Operand operand : operands) {
            if (operand instanceof Reference path && !isConstant(path)) {
                own.place(path).ifPresent(summed::add);
            } else {
                constant += Arithmetic.evaluate(operand, constants::value);
            }
        }
        return new Formula.Sum(List.copyOf(summed), constant);
    }

    private boolean isConstant(Reference path) {
        return path.isLocal() && constants.has(path.first());
    }

    private StateFormula fires(Reference path) {
        List<Optional<List<Integer>>> fired = new ArrayList<>();
        for (ConfigurationNames own : meanings) {
            fired.add(own.transitionsAt(path));
            budget.spend(1 + fired.getLast().map(List::size).orElse(0), path.location());
        }
        if (fired.stream().allMatch(Optional::isEmpty)) {
            throw unknown(path, "transition or instance", Stream.concat(instances(), transitionNames()));
        }
        return new StateFormula.Fires(
                fired.stream().map(own -> own.orElse(List.of())).toList());
    }

    private Stream<String> instances() {
        return configurations.stream()
                .flatMap(net ->
                        Streams.stream(Traverser.forTree(Instance::children).breadthFirst(net.instances())))
                .map(Instance::path);
    }

    private static ModelException unknown(Reference path, String kind, Stream<String> candidates) {
        return path.first()
                .error("no configuration has the %s '%s'%s"
                        .formatted(
                                kind,
                                path.text(),
                                Spelling.suggestion(
                                        path.text(), candidates.distinct().toList())));
    }
}
