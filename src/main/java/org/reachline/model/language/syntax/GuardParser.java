package org.reachline.model.language.syntax;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;

/** Parses the guard of a transition, or the value of a condition output. It moves each {@code not} in to the tests. */
record GuardParser(Tokens tokens) {
    Member.Condition guard() {
        return disjunction(true, 0);
    }

    private Member.Condition disjunction(boolean positive, int depth) {
        Member.Condition guard = joined("or", !positive, () -> joined("and", positive, () -> unary(positive, depth)));
        if (tokens.at("implies")) {
            throw new ModelException(
                    tokens.location(), "a test cannot have 'implies'; write 'a implies b' as 'not a or b'");
        }
        return guard;
    }

    private Member.Condition joined(String word, boolean needsAll, Supplier<Member.Condition> part) {
        List<Member.Condition> parts = tokens.separated(word, part);
        return parts.size() == 1 ? parts.getFirst() : Member.Junction.of(needsAll, parts);
    }

    private Member.Condition unary(boolean positive, int depth) {
        Limit.NESTING.check(depth, tokens.location());
        if (tokens.accept("not")) {
            return unary(!positive, depth + 1);
        }
        if (tokens.accept("(")) {
            Member.Condition inner = disjunction(positive, depth + 1);
            tokens.expect(")");
            return inner;
        }
        return test(positive);
    }

    private Member.Test test(boolean positive) {
        Reference subject = tokens.reference();
        if (tokens.at(">=") || tokens.at("<")) {
            boolean atLeast = tokens.take().is(">=");
            return new Member.Test(subject, new NumberParser(tokens).number(), atLeast == positive);
        }
        if (Stream.of(">", "<=", "==", "!=", "=", "+").anyMatch(tokens::at)) {
            throw new ModelException(tokens.location(), "a test is written 'p', 'not p', 'p >= k' or 'p < k'");
        }
        return new Member.Test(subject, null, positive);
    }
}
