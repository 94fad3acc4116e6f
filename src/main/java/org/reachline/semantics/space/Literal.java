package org.reachline.semantics.space;

import java.util.Comparator;

/** Says that a component's input of this index holds, or that it does not. */
public record Literal(int input, boolean holds) {
    static final Comparator<Literal> ORDER =
            Comparator.comparingInt(Literal::input).thenComparing(Literal::holds);

    Literal negated() {
        return new Literal(input, !holds);
    }
}
