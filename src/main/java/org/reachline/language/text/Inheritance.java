package org.reachline.language.text;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.language.diagnostic.Limit;
import org.reachline.language.diagnostic.LimitedTotal;
import org.reachline.language.syntax.Declaration;
import org.reachline.language.syntax.Member;
import org.reachline.language.syntax.Name;
import org.reachline.language.syntax.Operand;
import org.reachline.language.syntax.Reference;

/** Resolves {@code extends}, so that each configuration's block holds all its members. */
final class Inheritance {
    private Inheritance() {}

    /**
     * Returns a block for each configuration, in the order declared. Each is also passed to {@code check}, bases first.
     */
    static Namespace<Block> resolve(Namespace<Declaration.Configuration> declared, Consumer<Block> check) {
        Set<Integer> basesFirst = DependencyOrder.of(
                IntStream.range(0, declared.size()).boxed().toList(),
                index -> Stream.ofNullable(declared.values().get(index).base())
                        .map(declared::indexOf)
                        .toList(),
                cycle -> declared.values()
                        .get(cycle.getFirst())
                        .name()
                        .error("a configuration extends itself: "
                                + DependencyOrder.describe(
                                        cycle,
                                        index -> declared.values()
                                                .get(index)
                                                .name()
                                                .text())));
        LimitedTotal inherited = new LimitedTotal(Limit.ELEMENTS);
        Namespace<Block> resolved = new Namespace<>("configuration");
        for (int index : basesFirst) {
            Declaration.Configuration configuration = declared.values().get(index);
            Name base = configuration.base();
            Block own = new Block(configuration.name(), configuration.members());
            Block block = base == null ? withoutBase(own) : extend(resolved.get(base), own, inherited);
            check.accept(block);
            resolved.declare(block.name, block);
        }
        Namespace<Block> ordered = new Namespace<>("configuration");
        declared.values()
                .forEach(configuration -> ordered.declare(configuration.name(), resolved.get(configuration.name())));
        return ordered;
    }

    private static Block withoutBase(Block own) {
        if (own.removals.size() > 0) {
            throw own.removals
                    .values()
                    .getFirst()
                    .instance()
                    .error("'remove' needs a configuration that 'extends' another");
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

    private static Block extend(Block base, Block own, LimitedTotal inherited) {
        inherited.spend(base.ownElements(), own.name.location());
        for (Member.Removal removal : own.removals.values()) {
            if (!base.instances.has(removal.instance())) {
                throw removal.instance().unknown("inherited instance", base.instances.names());
            }
        }
        Predicate<Operand> removed = operand -> operand instanceof Reference path && own.removals.has(path.first());
        List<Member> members = new ArrayList<>();
        members.addAll(replacing(base.instances, own.instances, instance -> own.removals.has(instance.name())));
        members.addAll(replacing(
                base.invariants,
                own.invariants,
                invariant -> invariant.formula().operands().anyMatch(removed)));
        for (Member.Connection connection : stillConnected(base, own)) {
            if (!removed.test(connection.source()) && !removed.test(connection.target())) {
                members.add(connection);
            }
        }
        members.addAll(own.connections.values());
        return new Block(own.name, members);
    }

    private static Collection<Member.Connection> stillConnected(Block base, Block own) {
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
