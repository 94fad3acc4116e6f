package org.reachline.model.language.syntax;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;

/** What stands at the top level of a file, before it is written out as {@link Declaration}s. Lengths are in tokens. */
public sealed interface Statement {
    /** Reads another file, given relative to this one. Each option, for a function block, is a word, a space and a value. */
    record Import(Name path, List<String> options) implements Statement {}

    /**
     * Says that some instances are function blocks, whose members have dots in their names, as in {@code door.ECC.Open}.
     *
     * @param groups what stands before the first dot, such as {@code door}
     */
    record DottedNames(Set<String> instances, Set<String> groups) implements Statement {}

    /** {@code import standard} */
    record ImportStandard() implements Statement {}

    /** The model's unit of time. */
    record Unit(Name keyword, ClockUnit unit) implements Statement {}

    /** A name for a range of numbers. */
    record Subrange(Name name, Template<List<Index>> values, long length) implements Statement {}

    /** An enumeration, or a mode: one of the ways in which the configurations of a product differ. */
    record Enumeration(Name name, boolean isMode, List<Value> values) implements Statement {}

    /** One value of an enumeration, or an array of them. That of a mode may set constants. */
    record Value(DeclaredName name, List<Template<List<Assignment>>> assignments, long length) {}

    /** {@code NAME = number}, with the loops around it. The number is written out for each configuration that reads it. */
    record Assignment(Name constant, Template<Operand> value, Scope scope) {
        public Member.Assignment in(Scope reader) {
            return new Member.Assignment(constant, value.in(reader));
        }
    }

    /** A constant, or elements of the array of that name. */
    record Constant(Name array, Template<List<Assignment>> elements) implements Statement {}

    /** A name for a formula. It may also stand in a module. */
    record Condition(DeclaredName name, Template<Expression> formula, long length) implements Statement {}

    /** A module. */
    record ModuleType(
            Name name,
            List<Name> parameters,
            Template<List<Member>> members,
            List<Condition> conditions,
            SizeUses sizeUses,
            long length)
            implements Statement {}

    /** A configuration, or an array of them. The assignments are its {@code set} lines. */
    record Configuration(
            DeclaredName name,
            @Nullable Template<Name> base,
            List<Template<List<Assignment>>> assignments,
            Template<List<Member>> members,
            long length)
            implements Statement {}

    /**
     * A switch, or an array of them.
     *
     * @param bothWays whether it is written with {@code <->}
     * @param rest makes the switch of a name, a source and a target, in a scope that has the source's constants
     */
    record Switch(
            DeclaredName name,
            List<End> source,
            List<End> target,
            boolean bothWays,
            Function<List<Name>, Template<Declaration.Switch>> rest,
            long length)
            implements Statement {}

    /** One name on a side of a switch: a configuration, a mode's value, or after {@code any} a mode. */
    record End(Template<Name> name, boolean any) {}

    /** The body of {@code for}, {@code if} or {@code else}, and the scopes in which it is read. */
    record Block(Template<List<Scope>> scopes, List<Statement> body) implements Statement {}

    /** A line that only needs its names and numbers filled in. */
    record Plain(Template<List<Declaration>> declarations, boolean needsConfiguration) implements Statement {}
}
