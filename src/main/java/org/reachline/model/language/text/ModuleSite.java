package org.reachline.model.language.text;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.PropertyExpression;
import org.reachline.model.language.syntax.Reference;
import org.reachline.model.language.text.ModuleDemands.Demand;

/**
 * A module on its own, or an instance inside it. The module's parameters and inputs have no values, so it cannot be
 * flattened. Its outputs are followed through the text instead. Not thread-safe.
 */
final class ModuleSite {
    /** Ends the walk through a huge module early, and leaves room for as many instances as a configuration may have. */
    private static final int ELEMENTS_PER_SITE = 5;

    private final Namespace<MemberBlock> modules;
    private final long timeScale;
    private final LimitedTotal size;
    private final MemberBlock block;
    private final @Nullable ModuleSite parent;
    private final String prefix;
    private final MemberText text;

    /** The arguments, in terms of the outermost module's parameters. Each is worked out when a bound first needs it. */
    private final Map<String, Supplier<Polynomial>> values;

    private final ListMultimap<String, Member.Connection> connectionsByTarget;
    private final Map<String, ModuleSite> children = new HashMap<>();

    /** An output or a connection, where it stands. */
    private record Link(ModuleSite site, Member member) {
        List<Link> behind() {
            Stream<Reference> sources = switch (member) {
                case Member.EventOutput event -> event.sources().stream();
                case Member.ConditionOutput condition ->
                    condition.value().tests().map(Member.Test::subject);
                case Member.Connection connection -> Stream.of(connection.source());
                default -> throw new IllegalStateException("no link: " + member);
            };
            return sources.flatMap(site::linksTo).toList();
        }
    }

    /** @param timeScale what one unit of time counts in the bounds */
    ModuleSite(Namespace<MemberBlock> modules, MemberBlock module, long timeScale) {
        this(
                modules,
                timeScale,
                module,
                null,
                "",
                Map.of(),
                Maps.toMap(module.parameters.names(), name -> () -> Polynomial.ofParameter(name)));
    }

    private ModuleSite(
            Namespace<MemberBlock> modules,
            long timeScale,
            MemberBlock block,
            @Nullable ModuleSite parent,
            String prefix,
            Map<String, String> arguments,
            Map<String, Supplier<Polynomial>> values) {
        this.values = values;
        this.modules = modules;
        this.timeScale = timeScale;
        this.block = block;
        this.parent = parent;
        this.prefix = prefix;
        size = parent == null ? new LimitedTotal(Limit.ELEMENTS) : parent.size;
        size.spend(
                ELEMENTS_PER_SITE + block.connections.size() + MemberBlock.elementsIn(prefix + arguments),
                block.name.location());
        text = block.text(arguments);
        connectionsByTarget = Multimaps.index(
                block.connections.values(), wire -> wire.target().text());
    }

    String module() {
        return block.name.text();
    }

    static boolean demandsAnything(MemberBlock module) {
        return module.invariants.size() + module.properties.size() > 0
                || module.inputs.values().stream().anyMatch(Member.Input::required);
    }

    /** They are not kept, since a tree of them may be far larger than the text. */
    List<ModuleSite> children(Predicate<String> ofModule) {
        return block.instances.values().stream()
                .filter(instance -> ofModule.test(instance.module().text()))
                .map(this::enter)
                .toList();
    }

    /** Returns those that stand here, without those of its children. */
    List<Demand> demands(boolean withLiveSteps) {
        List<Demand> demands = new ArrayList<>();
        for (Member.Invariant invariant : block.invariants.values()) {
            demands.add(demand(invariant));
        }
        for (Member.LocalProperty property : block.properties.values()) {
            Stream<HashCode> read = property.declared().formula() instanceof PropertyExpression.Live(Reference path)
                    ? withLiveSteps ? transitionsInside(path) : Stream.empty()
                    : outputsBehind(property.declared().operands());
            Declaration.Property plain = property.declared().withoutIdleBrackets(this::isStep);
            demands.add(new Demand(
                    Demand.Kind.PROPERTY,
                    prefix + plain.name().text(),
                    meaning(text.formulas(plain), Stream.concat(read, stepSides(property.declared()))),
                    new WrittenBounds(
                            plain.least() == null ? Polynomial.ZERO : value(plain.least()),
                            plain.limit() == null ? null : value(plain.limit()))));
        }
        for (Member.Input input : block.inputs.values()) {
            if (input.required()) {
                String name = input.name().text();
                demands.add(new Demand(Demand.Kind.REQUIRED_EVENT, prefix + name, digest(name), WrittenBounds.NONE));
            }
        }
        return demands;
    }

    /** If it bounds a sum, as {@code parts <= most} does, the numbers are its bound. */
    private Demand demand(Member.Invariant invariant) {
        Expression formula = invariant.formula();
        WrittenBounds bounds = WrittenBounds.NONE;
        if (formula instanceof Expression.Comparison sums) {
            Polynomial bound = numbersIn(sums.right()).minus(numbersIn(sums.left()));
            bounds = switch (sums.relation()) {
                case LESS, AT_MOST -> new WrittenBounds(null, bound);
                case GREATER, AT_LEAST -> new WrittenBounds(bound, null);
                case EQUAL, UNEQUAL -> new WrittenBounds(bound, bound);
            };
            formula = new Expression.Comparison(
                    sums.left().stream().filter(this::isPlace).toList(),
                    sums.relation(),
                    sums.right().stream().filter(this::isPlace).toList());
        }
        return new Demand(
                Demand.Kind.INVARIANT,
                prefix + invariant.name().text(),
                meaning(text.formula(formula), outputsBehind(invariant.formula().operands())),
                bounds);
    }

    private boolean isPlace(Operand term) {
        return term instanceof Reference path && (!path.isLocal() || block.places.has(path.first()));
    }

    private Polynomial numbersIn(List<Operand> sum) {
        return sum.stream().filter(term -> !isPlace(term)).map(this::value).reduce(Polynomial.ZERO, Polynomial::plus);
    }

    private Polynomial value(Operand number) {
        return Polynomial.of(
                number,
                literal -> scaled(literal.value(), literal.dimension()),
                name -> values.getOrDefault(
                                name.text(), () -> scaled(block.constants.value(name), block.constants.dimension(name)))
                        .get(),
                elements -> size.spend(elements, block.name.location()));
    }

    private Polynomial scaled(int value, Numeral.Dimension dimension) {
        return Polynomial.of(BigInteger.valueOf(value)
                .multiply(BigInteger.valueOf(dimension == Numeral.Dimension.TIME ? timeScale : 1)));
    }

    private HashCode meaning(String written, Stream<HashCode> read) {
        return Hashing.combineUnordered(
                Stream.concat(Stream.of(digest(written)), read).toList());
    }

    /** Returns a digest of each output that a formula names, and of all outputs and connections that those read. */
    private Stream<HashCode> outputsBehind(Stream<Operand> operands) {
        List<Link> named = new ArrayList<>();
        operands.forEach(operand -> {
            if (operand instanceof Reference path) {
                ownerOf(path)
                        .filter(owner -> owner.block.outputs.has(path.last()) && !owner.block.places.has(path.last()))
                        .ifPresent(owner -> named.add(owner.output(path.last())));
            }
        });
        return Streams.stream(Traverser.forGraph(Link::behind).breadthFirst(named))
                .map(link -> link.site.digest(link.site.text.of(link.member).toString()));
    }

    private Stream<HashCode> stepSides(Declaration.Property property) {
        return Stream.ofNullable(property.response())
                .flatMap(response -> Stream.of(property.formula(), response.withoutExcuse()))
                .flatMap(side -> side.lonePath().stream())
                .filter(this::isStep)
                .map(path -> digest("step " + path.text()));
    }

    private boolean isStep(Reference path) {
        return ownerOf(path).filter(owner -> owner.block.hasStep(path.last())).isPresent();
    }

    private Stream<HashCode> transitionsInside(Reference path) {
        return at(path.parts()).stream()
                .flatMap(instance -> Streams.stream(Traverser.<ModuleSite>forTree(site -> site.children(_ -> true))
                        .depthFirstPreOrder(instance)))
                .flatMap(site -> site.block.transitions.names().stream().map(site::digest));
    }

    /** A place, a transition and an input of the module itself have none. */
    private Stream<Link> linksTo(Reference signal) {
        if (!signal.isLocal()) {
            return Stream.of(child(signal.first()).output(signal.last()));
        }
        ModuleSite outer = parent;
        return outer == null
                ? Stream.empty()
                : outer.connectionsByTarget.get(prefix.substring(outer.prefix.length()) + signal.text()).stream()
                        .map(connection -> new Link(outer, connection));
    }

    private Link output(Name name) {
        return new Link(this, block.outputs.get(name));
    }

    private Optional<ModuleSite> ownerOf(Reference path) {
        return at(path.parts().subList(0, path.parts().size() - 1));
    }

    private Optional<ModuleSite> at(List<Name> path) {
        ModuleSite site = this;
        for (Name name : path) {
            if (!site.block.instances.has(name)) {
                return Optional.empty();
            }
            site = site.child(name);
        }
        return Optional.of(site);
    }

    private ModuleSite child(Name name) {
        return children.computeIfAbsent(name.text(), _ -> enter(block.instances.get(name)));
    }

    private ModuleSite enter(Member.Instance instance) {
        MemberBlock module = modules.get(instance.module());
        Map<String, String> arguments = new HashMap<>();
        Streams.forEachPair(
                module.parameters.names().stream(),
                instance.arguments().stream().map(text::number),
                arguments::put);
        Map<String, Supplier<Polynomial>> inner = new HashMap<>();
        Streams.forEachPair(
                module.parameters.names().stream(),
                instance.arguments().stream(),
                (name, argument) -> inner.put(name, Suppliers.memoize(() -> value(argument))));
        return new ModuleSite(
                modules, timeScale, module, this, prefix + instance.name().text() + ".", arguments, inner);
    }

    private HashCode digest(String statement) {
        String placed = prefix + " " + statement;
        size.spend(1 + MemberBlock.elementsIn(placed), block.name.location());
        return Hashing.murmur3_128().hashUnencodedChars(placed);
    }
}
