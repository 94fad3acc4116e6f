package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Parses names with their indices, and paths of them. */
record NameParser(Tokens tokens) {
    /** Reads a name with any indices, such as {@code oven[k + 1]}. */
    Template<Name> indexed() {
        return indexed(false);
    }

    /** On an arc, brackets with a comma are an interval, and are left unread. */
    Template<Name> indexed(boolean onArc) {
        Name name = tokens.name();
        List<Template<Operand>> written = new ArrayList<>();
        while (tokens.at("[") && !(onArc && atInterval())) {
            written.addAll(tokens.sizing(() -> {
                tokens.expect("[");
                List<Template<Operand>> indices = tokens.separated(",", new NumberParser(tokens)::index);
                tokens.expect("]");
                return indices;
            }));
        }
        if (written.isEmpty()) {
            return name::in;
        }
        return scope -> name.element(
                written.stream().map(index -> scope.index(index.in(scope))).toList(), scope);
    }

    /** A missing comma is taken for a faulty interval if {@code inf}, or two numbers in a row, show that one was meant. */
    private boolean atInterval() {
        return tokens.enclosesAtTopLevel(token -> token.is(",") || token.is("inf") || token.is(".."))
                || (tokens.following().kind() == SourceToken.Kind.NUMBER
                        && tokens.peek(2).kind() == SourceToken.Kind.NUMBER);
    }

    /** Reads a name, or two with a dot between them. */
    Template<Reference> reference() {
        Template<Name> first = indexed();
        return Template.<Name>list(tokens.accept(".") ? List.of(first, indexed()) : List.of(first))
                .map(Reference::new);
    }

    Template<Reference> path() {
        Template<List<Name>> parts = Template.list(tokens.separated(".", this::indexed));
        return scope -> scope.member(new Reference(parts.in(scope)));
    }

    /** Reads a name whose brackets may hold ranges. */
    DeclaredName declared() {
        long start = tokens.taken();
        Name name = tokens.name();
        if (!tokens.accept("[")) {
            return new DeclaredName(name, null, start);
        }
        Loop brackets = new LoopParser(tokens).brackets();
        tokens.expect("]");
        return new DeclaredName(name, brackets, start);
    }

    /** Reads names between commas, each of which may stand for an array. */
    <T> Template<List<T>> declaredList(Function<Name, T> meaning) {
        return Template.concatenated(tokens.separated(
                ",", () -> declared().each(tokens, (name, _) -> meaning.apply(name))));
    }
}
