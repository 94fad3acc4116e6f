package org.reachline.model.language.syntax;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.ModelException;

/** A formula of a property or a query, as written. */
public sealed interface PropertyExpression {
    /** The operators, each with the words around and between its operands. */
    enum Operator {
        NOT("not ", "", ""),
        AND("(", " and ", ")"),
        OR("(", " or ", ")"),
        IMPLIES("(", " implies ", ")"),
        /** Joins the response of a {@code leads to} and its excuse, and stands nowhere else. */
        UNLESS("", " unless ", ""),
        EX("EX ", "", ""),
        AX("AX ", "", ""),
        EF("EF ", "", ""),
        AF("AF ", "", ""),
        EG("EG ", "", ""),
        AG("AG ", "", ""),
        EU("E[", " U ", "]"),
        AU("A[", " U ", "]");

        private final String before;
        private final String between;
        private final String after;

        Operator(String before, String between, String after) {
            this.before = before;
            this.between = between;
            this.after = after;
        }

        /** Writes it with its operands. Their order does not show where it means nothing. */
        public String spell(Stream<String> operands) {
            return (this == AND || this == OR ? operands.sorted() : operands)
                    .collect(Collectors.joining(between, before, after));
        }
    }

    /** Returns the path that it consists of, if it is nothing more. */
    default Optional<Reference> lonePath() {
        return this instanceof Atom(Expression.Marked(Reference path)) ? Optional.of(path) : Optional.empty();
    }

    /** Returns the name in the {@code in} that it was written as, if it is nothing more. */
    default Optional<String> loneMode() {
        List<PropertyExpression> parts =
                this instanceof Applied(Operator operator, List<PropertyExpression> all) && operator == Operator.OR
                        ? all
                        : List.of(this);
        Set<String> names = parts.stream()
                .map(part -> part instanceof In in ? in.written().text() : "")
                .collect(Collectors.toSet());
        return names.stream().findFirst().filter(name -> names.size() == 1 && !name.isEmpty());
    }

    /** Returns the response of a {@code leads to} without what follows {@code unless}. */
    default PropertyExpression withoutExcuse() {
        return excuse().isPresent() ? ((Applied) this).parts().getFirst() : this;
    }

    default Optional<PropertyExpression> excuse() {
        return this instanceof Applied(Operator operator, List<PropertyExpression> parts) && operator == Operator.UNLESS
                ? Optional.of(parts.getLast())
                : Optional.empty();
    }

    default Stream<Operand> operands() {
        return switch (this) {
            case Atom(Expression test) -> test.operands();
            case Bracketed(Atom name) -> name.operands();
            case In _, Deadlock _ -> Stream.of();
            case Live(Reference path) -> Stream.of(path);
            case Applied applied -> applied.parts().stream().flatMap(PropertyExpression::operands);
        };
    }

    /** A path alone, or a comparison. */
    record Atom(Expression test) implements PropertyExpression {}

    /** A whole side of a {@code leads to} that is a path in parentheses, and so is never a step. */
    record Bracketed(Atom name) implements PropertyExpression {}

    /** The operator {@code deadlock}. */
    record Deadlock(Name word) implements PropertyExpression {
        public static final String WORD = "deadlock";

        /** Returns the error for a word that may also be meant as a name where it stands. */
        public ModelException ambiguous() {
            return word.error(
                    "'deadlock' is an operator of properties, and also a name here; write \"deadlock\" in double quotes for the name, or rename it");
        }
    }

    /**
     * {@code in configuration}
     *
     * @param written what stands after {@code in}. If that means several configurations, each is one part of an {@code or}.
     */
    record In(Name configuration, Name written) implements PropertyExpression {}

    /** {@code live path}, which is only ever a whole property. */
    record Live(Reference path) implements PropertyExpression {}

    /** An operator with its operands. */
    record Applied(Operator operator, List<PropertyExpression> parts) implements PropertyExpression {}
}
