package org.reachline.model.language.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A parsed piece of text that may depend on loop variables and constants. It is immutable, and may be written out many times. */
@FunctionalInterface
public interface Template<T> {
    /** Writes it out, without loops, named conditions or units. Throws {@link ModelException} at the first mistake. */
    T in(Scope scope);

    default <R> Template<R> map(Function<T, R> conversion) {
        return scope -> conversion.apply(in(scope));
    }

    static <T> Template<List<T>> list(List<? extends Template<? extends T>> items) {
        return scope -> {
            List<T> all = new ArrayList<>(items.size());
            items.forEach(item -> all.add(item.in(scope)));
            return all;
        };
    }

    static <T> Template<List<T>> concatenated(List<? extends Template<? extends List<? extends T>>> lists) {
        return scope -> {
            List<T> all = new ArrayList<>(lists.size());
            lists.forEach(list -> all.addAll(list.in(scope)));
            return all;
        };
    }
}
