package org.reachline.model.language.text;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.PropertyExpression;
import org.reachline.model.language.syntax.PropertyParser;
import org.reachline.model.language.syntax.Reference;
import org.reachline.platform.concurrent.Interruption;

/** Resolves the names in queries and in the properties of the top level, in every configuration of a flat model. Not thread-safe. */
public final class PropertyResolver implements PropertyNames {
    private static final int AMBIGUOUS = -1;

    private final List<Configuration> configurations;
    private final Constants constants;

    /** For each configuration, or empty if the model has none. */
    private final List<Signals> signals;

    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);

    /** For each configuration, the indexes of its places by their paths. */
    private final Supplier<List<Map<String, Integer>>> places = Suppliers.memoize(this::indexPlaces);

    /** For a model without constants or signals. */
    public PropertyResolver(Model model) {
        this(model, new Constants(), List.of());
    }

    PropertyResolver(Model model, Constants constants, List<Signals> signals) {
        this.signals = signals;
        configurations = model.configurations();
        this.constants = constants;
    }

    /** Returns the property that counts the states of a formula, or that judges a {@code live} or a {@code leads to}. */
    public Property query(String text, ClaimScope fairness) {
        Limit.TEXT_BYTES.check(text.length(), Property.QUERY);
        Declaration.Property asked = PropertyParser.query(new Name(Property.QUERY, Property.QUERY_LOCATION), text);
        return asked.response() != null || asked.formula() instanceof PropertyExpression.Live
                ? resolve(asked, fairness)
                : new Property(Property.QUERY, new Claim.Count(resolve(asked.formula())), Property.QUERY_LOCATION);
    }

    Property resolve(Declaration.Property declared, ClaimScope fairness) {
        Claim claim = sides(declared).claim(declared, number -> Constants.evaluate(number, this::constant), fairness);
        return ownProperty(declared.name(), claim, new MemberText(List.of(), constants, Map.of()).property(declared));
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
        Interruption.awaitEndOfPause();
        return StateFormula.allGlobally(StateFormula.existsFinally(fires(path)));
    }

    /** A place of any configuration comes first. */
    @Override
    public Optional<StateFormula.Fires> steps(Reference path) {
        if (places.get().stream().anyMatch(own -> own.containsKey(path.text()))) {
            return Optional.empty();
        }
        budget.spend(configurations.size(), path.location());
        List<Optional<List<Integer>>> found = signals.stream()
                .map(wiring -> wiring.steps(wiring.root(), path))
                .toList();
        if (found.stream().anyMatch(Optional::isPresent)) {
            return Optional.of(new StateFormula.Fires(
                    found.stream().map(own -> own.orElse(List.of())).toList()));
        }
        if (signals.stream().allMatch(wiring -> wiring.output(path).isEmpty())) {
            throw unknown(path, "place, transition or output", Stream.concat(placeNames(), transitionNames()));
        }
        return Optional.empty();
    }

    /** Returns the transition that has this path, in each configuration. */
    StateFormula.Fires transition(Reference path) {
        budget.spend(configurations.size(), path.location());
        StateFormula.Fires found = new StateFormula.Fires(signals.stream()
                .map(wiring -> wiring.root().owner(path).filter(owner -> owner.block.transitions.has(path.last())))
                .map(owner -> owner.map(scope -> scope.transition(path.last())).stream()
                        .toList())
                .toList());
        if (found.isEmpty()) {
            throw unknown(path, "transition", transitionNames());
        }
        return found;
    }

    private Stream<String> placeNames() {
        return places.get().stream().flatMap(own -> own.keySet().stream());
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
            budget.spend(configurations.size(), operand.location());
            if (operand instanceof Reference path
                    && (test instanceof Expression.Marked || !isConstant(path))
                    && places.get().stream().noneMatch(own -> own.containsKey(path.text()))) {
                boolean isOutput =
                        signals.stream().anyMatch(wiring -> wiring.output(path).isPresent());
                if (isOutput && test instanceof Expression.Marked) {
                    return;
                }
                if (isOutput) {
                    throw path.first()
                            .error("only places can be added and compared, and '" + path.text()
                                    + "' is a condition output");
                }
                if (signals.stream()
                        .anyMatch(wiring -> wiring.steps(wiring.root(), path).isPresent())) {
                    throw path.first()
                            .error("'%s' is a step, which only fits alone on a side of 'leads to'"
                                    .formatted(path.text()));
                }
                throw unknown(path, "place", placeNames());
            }
        });
        return new StateFormula.Marking(IntStream.range(0, configurations.size())
                .mapToObj(index -> Formulas.flatten(
                        test, operands -> sum(operands, places.get().get(index)), path -> output(path, index)))
                .toList());
    }

    /** A place of the same name comes first. */
    private Optional<Formula> output(Reference path, int configuration) {
        return signals.isEmpty() || places.get().get(configuration).containsKey(path.text())
                ? Optional.empty()
                : signals.get(configuration).output(path);
    }

    /** A place that the configuration lacks holds no tokens. */
    private Formula.Sum sum(List<Operand> operands, Map<String, Integer> own) {
        List<Integer> summed = new ArrayList<>();
        long constant = 0;
        for (Operand operand : operands) {
            if (!(operand instanceof Reference path) || isConstant(path)) {
                constant += Constants.evaluate(operand, constants::value);
            } else if (own.containsKey(path.text())) {
                if (own.get(path.text()) == AMBIGUOUS) {
                    throw path.first()
                            .error("several places are called '%s', and differ only in how its accents are encoded"
                                    .formatted(path.text()));
                }
                summed.add(own.get(path.text()));
            }
        }
        return new Formula.Sum(List.copyOf(summed), constant);
    }

    private boolean isConstant(Reference path) {
        return path.isLocal() && constants.has(path.first());
    }

    private StateFormula fires(Reference path) {
        String prefix = path.text() + ".";
        List<List<Integer>> fired = new ArrayList<>();
        for (Configuration net : configurations) {
            fired.add(IntStream.range(0, net.transitions().size())
                    .filter(index -> (composed(net.transitions().get(index).name()) + ".").startsWith(prefix))
                    .boxed()
                    .toList());
            budget.spend(1 + fired.getLast().size() + net.transitions().size() / 64, path.location());
        }
        if (fired.stream().allMatch(List::isEmpty) && instances().noneMatch(path.text()::equals)) {
            throw unknown(path, "transition or instance", Stream.concat(instances(), transitionNames()));
        }
        return new StateFormula.Fires(fired);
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

    private List<Map<String, Integer>> indexPlaces() {
        List<Map<String, Integer>> all = new ArrayList<>();
        for (Configuration net : configurations) {
            Map<String, Integer> indexes = new LinkedHashMap<>();
            for (int index = 0; index < net.places().size(); index++) {
                indexes.merge(composed(net.places().get(index).name()), index, (_, _) -> AMBIGUOUS);
            }
            all.add(indexes);
        }
        return all;
    }

    /** The names in a formula are in NFC, while the ids of a PNML net are as its file has them. */
    private static String composed(String name) {
        return Normalizer.normalize(name, Normalizer.Form.NFC);
    }
}
