package org.reachline.model.language.text;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Member.Signal;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.Reference;

/** Checks that a name, where one block uses it, means something of the right kind. */
record Resolver(Namespace<MemberBlock> modules, MemberBlock block) {
    /** Returns the local member of a name if it is of a wanted kind, which {@code kinds} puts into words. */
    Member.Named local(Name name, String kinds, Predicate<Member.Named> wanted) {
        Optional<Member.Named> found = block.locals.find(name.text());
        if (found.isEmpty()) {
            throw name.unknown(
                    kinds,
                    block.locals.values().stream()
                            .filter(wanted)
                            .map(member -> member.name().text())
                            .toList());
        }
        if (!wanted.test(found.get())) {
            throw name.error(name + " is " + describe(found.get()) + ", but only this fits here: " + kinds);
        }
        return found.get();
    }

    void place(Name name) {
        local(name, "place", Member.Place.class::isInstance);
    }

    void number(@Nullable Operand number) {
        if (number instanceof Arithmetic arithmetic) {
            arithmetic.terms().forEach(this::number);
        } else if (number instanceof Reference name && !block.constants.has(name.first())) {
            if (!block.locals.has(name.first()) && !block.constants.names().isEmpty()) {
                throw name.first()
                        .unknown(
                                "parameter or constant", Sets.union(block.parameters.names(), block.constants.names()));
            }
            local(name.first(), "parameter", Member.Parameter.class::isInstance);
        }
    }

    void event(Reference source) {
        if (source.isLocal()) {
            local(
                    source.first(),
                    "transition or event input",
                    member -> member instanceof Member.Transition || isInput(member, Signal.EVENT));
        } else {
            requireSignal(source, output(source).signal(), Signal.EVENT);
        }
    }

    void test(Member.Test test) {
        Reference subject = test.subject();
        number(test.threshold());
        if (test.threshold() != null && (!subject.isLocal() || block.inputs.has(subject.first()))) {
            throw subject.first().error("only places can be compared, and '" + subject.text() + "' is a signal");
        }
        if (subject.isLocal()) {
            local(
                    subject.first(),
                    "place or condition input",
                    member -> member instanceof Member.Place || isInput(member, Signal.CONDITION));
        } else {
            requireSignal(subject, output(subject).signal(), Signal.CONDITION);
        }
    }

    Member.Output output(Reference port) {
        return inside(port.first(), port.last(), "output", module -> module.outputs);
    }

    Member.Input input(Reference port) {
        return inside(port.first(), port.last(), "input", module -> module.inputs);
    }

    void formula(Expression formula) {
        switch (formula) {
            case Expression.Not not -> formula(not.operand());
            case Expression.And and -> and.parts().forEach(this::formula);
            case Expression.Or or -> or.parts().forEach(this::formula);
            case Expression.Marked marked -> path(marked.place().parts(), true);
            case Expression.Comparison comparison -> comparison.operands().forEach(this::summand);
        }
    }

    private void summand(Operand operand) {
        if (!(operand instanceof Reference path)) {
            return;
        }
        if (!path.isLocal()) {
            path(path.parts(), false);
        } else if (!block.constants.has(path.first())) {
            if (!block.locals.has(path.first())) {
                rejectOutput(block, path.first());
            }
            local(
                    path.first(),
                    "place or parameter",
                    member -> member instanceof Member.Place || member instanceof Member.Parameter);
        }
    }

    /** A path that stands alone may also end in a condition output. */
    private void path(List<Name> parts, boolean alone) {
        if (parts.size() > 2) {
            inside(parts.getFirst(), parts.get(1), "instance", module -> module.instances);
            new Resolver(modules, modules.get(instance(parts.getFirst()).module()))
                    .path(parts.subList(1, parts.size()), alone);
            return;
        }
        Name last = parts.getLast();
        MemberBlock owner = parts.size() == 1
                ? block
                : modules.get(instance(parts.getFirst()).module());
        if (owner.places.has(last) || (alone && owner.hasConditionOutput(last))) {
            return;
        }
        rejectOutput(owner, last);
        if (parts.size() == 1) {
            place(last);
        } else {
            inside(parts.getFirst(), last, "place", module -> module.places);
        }
    }

    private static void rejectOutput(MemberBlock owner, Name name) {
        if (owner.outputs.has(name)) {
            throw name.error(
                    owner.hasConditionOutput(name)
                            ? "only places can be added and compared, and " + name + " is a condition output"
                            : name + " is an event output, but a formula reads only places and condition outputs");
        }
    }

    Member.Instance instance(Name name) {
        return (Member.Instance) local(name, "instance", Member.Instance.class::isInstance);
    }

    /** The error also says where the instance is declared: it may have replaced the one that the name was meant for. */
    private <T> T inside(Name instanceName, Name name, String kind, Function<MemberBlock, Namespace<T>> members) {
        Member.Instance instance = instance(instanceName);
        Namespace<T> candidates = members.apply(modules.get(instance.module()));
        return candidates
                .find(name.text())
                .orElseThrow(() -> name.error("instance %s of module %s (%s) has no %s %s%s"
                        .formatted(
                                instanceName,
                                instance.module(),
                                instance.name().location(),
                                kind,
                                name,
                                Spelling.suggestion(name.text(), candidates.names()))));
    }

    static void requireSignal(Reference port, Signal actual, Signal wanted) {
        if (actual != wanted) {
            throw port.first()
                    .error("'%s' is %s, but %s is needed here"
                            .formatted(port.text(), describe(actual), describe(wanted)));
        }
    }

    private static boolean isInput(Member member, Signal signal) {
        return member instanceof Member.Input input && input.signal() == signal;
    }

    private static String describe(Signal signal) {
        return signal == Signal.EVENT ? "an event" : "a condition";
    }

    private static String describe(Member.Named member) {
        return switch (member) {
            case Member.Input input -> describe(input.signal()) + " input";
            case Member.Instance _ -> "an instance";
            default -> "a " + member.getClass().getSimpleName().toLowerCase(Locale.ROOT);
        };
    }
}
