package org.reachline.model.language.syntax;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A name that may stand for a whole array, such as {@code oven[k in 1..3]}.
 *
 * @param brackets null for a plain name
 * @param start what {@link Tokens#taken} was before it
 */
public record DeclaredName(Name array, @Nullable Loop brackets, long start) {
    /** One element of the array, and the scope in which the rest of its declaration is read. */
    public record Element(Name name, Scope scope, List<Index> indices) {}

    /** Returns the elements, for a declaration of so many tokens. */
    public List<Element> elements(Scope scope, long tokens) {
        if (brackets == null) {
            return List.of(new Element(array.in(scope), scope, List.of()));
        }
        return brackets.turns(scope, tokens).stream()
                .map(turn -> new Element(array.element(turn.indices(), turn.scope()), turn.scope(), turn.indices()))
                .toList();
    }

    /** Makes something of each element. Call it once the whole declaration is read, since each is charged its length. */
    <T> Template<List<T>> each(Tokens tokens, BiFunction<Name, Scope, T> declaration) {
        long length = tokens.taken() - start;
        return scope -> brackets == null
                ? List.of(declaration.apply(array.in(scope), scope))
                : elements(scope, length).stream()
                        .map(element -> declaration.apply(element.name(), element.scope()))
                        .toList();
    }
}
