package org.reachline.model.language.text;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.PropertyExpression;
import org.reachline.model.language.syntax.Reference;

/** Resolves {@code extends}, so that each configuration's block holds all its members. Use once. */
final class Inheritance {
    private final Constants constants;
    private final List<DroppedInvariant> droppedInvariants = new ArrayList<>();

    Inheritance(Constants constants) {
        this.constants = constants;
    }

    List<DroppedInvariant> droppedInvariants() {
        return droppedInvariants;
    }

    /**
     * Returns a block for each configuration, in the order declared. Each is also passed to {@code check}, bases first.
     */
    Namespace<MemberBlock> resolve(Namespace<Declaration.Configuration> declared, Consumer<MemberBlock> check) {
        Set<Integer> basesFirst = DependencyOrder.of(
                IntStream.range(0, declared.size()).boxed().toList(),
                index -> Stream.ofNullable(declared.values().get(index).base())
                        .map(declared::indexOf)
                        .toList(),
                _ -> {
                    throw new IllegalStateException("the expansion has refused each cycle");
                });
        LimitedTotal inherited = new LimitedTotal(Limit.ELEMENTS);
        Namespace<MemberBlock> resolved = new Namespace<>("configuration");
        for (int index : basesFirst) {
            Declaration.Configuration configuration = declared.values().get(index);
            Name base = configuration.base();
            MemberBlock own = new MemberBlock(
                    configuration.name(), configuration.members(), constants.in(configuration, inherited));
            MemberBlock block = base == null ? withoutBase(own) : extend(resolved.get(base), own, inherited);
            check.accept(block);
            resolved.declare(block.name, block);
        }
        Namespace<MemberBlock> ordered = new Namespace<>("configuration");
        declared.values()
                .forEach(configuration -> ordered.declare(configuration.name(), resolved.get(configuration.name())));
        return ordered;
    }

    private static MemberBlock withoutBase(MemberBlock own) {
        Optional<Name> removed = Streams.concat(
                        own.removals.values().stream().map(Member.Removal::instance),
                        own.removedInvariants.values().stream(),
                        own.removedProperties.values().stream())
                .findFirst();
        if (removed.isPresent()) {
            throw removed.get().error("'remove' needs a configuration that 'extends' another");
        }
        if (!own.disconnections.isEmpty()) {
            throw own.disconnections
                    .getFirst()
                    .source()
                    .first()
                    .error("'disconnect' needs a configuration that 'extends' another");
        }
        return own;
    }

    private MemberBlock extend(MemberBlock base, MemberBlock own, LimitedTotal inherited) {
        inherited.spend(base.ownElements(), own.name.location());
        for (Member.Removal removal : own.removals.values()) {
            if (!base.instances.has(removal.instance())) {
                throw removal.instance().unknown("inherited instance", base.instances.names());
            }
        }
        Predicate<Reference> removed = port -> own.removals.has(port.first());
        List<Member> members = new ArrayList<>();
        members.addAll(replacing(base.instances, own.instances, instance -> own.removals.has(instance.name())));
        members.addAll(inherit(
                "invariant",
                base.invariants,
                own.invariants,
                own.removedInvariants,
                own,
                invariant -> invariant.formula().operands()));
        members.addAll(inherit(
                "property",
                base.properties,
                own.properties,
                own.removedProperties,
                own,
                property -> property.declared().operands()));
        for (Member.Connection connection : stillConnected(base, own)) {
            if (!removed.test(connection.source()) && !removed.test(connection.target())) {
                members.add(connection);
            }
        }
        members.addAll(own.connections.values());
        return new MemberBlock(own.name, members, own.constants);
    }

    /** Returns the invariants or the properties of a configuration, and notes each whose loss may be an oversight. */
    private <T extends Member.Named> Collection<T> inherit(
            String keyword,
            Namespace<T> inherited,
            Namespace<T> stated,
            Namespace<Name> removedByName,
            MemberBlock own,
            Function<T, Stream<? extends Operand>> operands) {
        for (Name name : removedByName.values()) {
            if (!inherited.has(name)) {
                throw name.unknown("inherited " + keyword, inherited.names());
            }
        }
        return replacing(inherited, stated, rule -> {
            if (removedByName.has(rule.name())) {
                return true;
            }
            // A lone name is a constant, but after 'live', where it is an instance.
            List<Name> instances = operands.apply(rule)
                    .filter(operand -> operand instanceof Reference path && (!path.isLocal() || isLive(rule)))
                    .map(path -> ((Reference) path).first())
                    .toList();
            List<Name> removed = instances.stream().filter(own.removals::has).toList();
            if (!removed.isEmpty() && removed.size() < instances.size() && !stated.has(rule.name())) {
                Name instance = own.removals.get(removed.getFirst()).instance();
                droppedInvariants.add(new DroppedInvariant(
                        own.name.text(), keyword, rule.name().text(), instance.text(), instance.location()));
            }
            return !removed.isEmpty();
        });
    }

    private static boolean isLive(Member rule) {
        return rule instanceof Member.LocalProperty property
                && property.declared().formula() instanceof PropertyExpression.Live;
    }

    private static Collection<Member.Connection> stillConnected(MemberBlock base, MemberBlock own) {
        Map<String, Member.Connection> connections = new LinkedHashMap<>(base.connections);
        for (Member.Connection dropped : own.disconnections) {
            if (!base.connections.containsKey(dropped.text())) {
                throw new Name(dropped.text(), dropped.source().location())
                        .unknown("inherited connection", base.connections.keySet());
            }
            connections.remove(dropped.text());
        }
        return connections.values();
    }

    private static <T extends Member.Named> Collection<T> replacing(
            Namespace<T> inherited, Namespace<T> own, Predicate<T> dropped) {
        Map<String, T> members = new LinkedHashMap<>();
        inherited.values().stream()
                .filter(dropped.negate())
                .forEach(member -> members.put(member.name().text(), member));
        own.values().forEach(member -> members.put(member.name().text(), member));
        return members.values();
    }
}
