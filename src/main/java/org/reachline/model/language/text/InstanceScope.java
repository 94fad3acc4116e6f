package org.reachline.model.language.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;

/** One instance in a configuration's tree, or the configuration itself at the root, with its range of flat indexes. */
final class InstanceScope {
    final MemberBlock block;
    final Name name;
    /** What goes before a member's name to make its full path. */
    final String prefix;

    final List<Integer> arguments;

    /** Those of its configuration. */
    final Constants constants;

    final List<InstanceScope> children = new ArrayList<>();
    final int firstPlace;
    final int firstTransition;
    /** The end of the places of this scope and of all those below it. */
    final int endPlace;

    private final int endTransition;
    private @Nullable InstanceNumbers numbers;

    /** Expands a checked configuration. The budget pays for long paths, which its count of elements does not cover. */
    InstanceScope(Namespace<MemberBlock> modules, MemberBlock configuration, LimitedTotal budget) {
        this(modules, configuration, configuration.name, "", List.of(), configuration.constants, 0, 0, budget);
    }

    private InstanceScope(
            Namespace<MemberBlock> modules,
            MemberBlock block,
            Name name,
            String prefix,
            List<Integer> arguments,
            Constants constants,
            int firstPlace,
            int firstTransition,
            LimitedTotal budget) {
        budget.spend(
                (1L + block.locals.size() + block.invariants.size() + block.properties.size() + block.fairness.size())
                        * MemberBlock.elementsIn(prefix),
                name.location());
        this.block = block;
        this.name = name;
        this.prefix = prefix;
        this.arguments = arguments;
        this.constants = constants;
        this.firstPlace = firstPlace;
        this.firstTransition = firstTransition;
        int nextPlace = firstPlace + block.places.size();
        int nextTransition = firstTransition + block.transitions.size();
        for (Member.Instance instance : block.instances.values()) {
            InstanceScope child = new InstanceScope(
                    modules,
                    modules.get(instance.module()),
                    instance.name(),
                    prefix + instance.name().text() + ".",
                    block.values(instance.arguments(), arguments, constants),
                    constants,
                    nextPlace,
                    nextTransition,
                    budget);
            children.add(child);
            nextPlace = child.endPlace;
            nextTransition = child.endTransition;
        }
        endPlace = nextPlace;
        endTransition = nextTransition;
    }

    /** Visits this scope and all below it, in the order of their indexes. */
    void forEach(Consumer<InstanceScope> visitor) {
        visitor.accept(this);
        children.forEach(child -> child.forEach(visitor));
    }

    /** Returns the full path of an instance; not for the root. */
    String path() {
        return prefix.substring(0, prefix.length() - 1);
    }

    InstanceScope child(Name instance) {
        return children.get(block.instances.indexOf(instance));
    }

    int value(Operand number) {
        return block.value(number, arguments, constants);
    }

    InstanceNumbers numbers() {
        if (numbers == null) {
            numbers = new InstanceNumbers(this);
        }
        return numbers;
    }

    int place(Name place) {
        return firstPlace + block.places.indexOf(place);
    }

    int place(Reference path) {
        return owner(path).orElseThrow().place(path.last());
    }

    /** Returns the instance that all but the last name of a path lead down to, if there is one. */
    Optional<InstanceScope> owner(Reference path) {
        InstanceScope scope = this;
        for (Name instance : path.parts().subList(0, path.parts().size() - 1)) {
            if (!scope.block.instances.has(instance)) {
                return Optional.empty();
            }
            scope = scope.child(instance);
        }
        return Optional.of(scope);
    }

    /** Returns the transition at a checked path, or all those of the instance there. */
    List<Integer> transitionsAt(Reference path) {
        InstanceScope owner = owner(path).orElseThrow();
        if (owner.block.transitions.has(path.last())) {
            return List.of(owner.transition(path.last()));
        }
        InstanceScope instance = owner.child(path.last());
        return IntStream.range(instance.firstTransition, instance.endTransition)
                .boxed()
                .toList();
    }

    int transition(Name transition) {
        return firstTransition + block.transitions.indexOf(transition);
    }

    /** Returns where a finding on one of its members points. The user has no file of the standard library, so there it is the instance. */
    Location locate(Name member) {
        return (member.location().file().equals(Location.STANDARD_LIBRARY) ? name : member).location();
    }
}
