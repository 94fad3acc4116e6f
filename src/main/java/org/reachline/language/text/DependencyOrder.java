package org.reachline.language.text;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.reachline.language.diagnostic.ModelException;

/** Sorts things after those that they depend on, without recursion, so that a chain may have any length. */
final class DependencyOrder {
    private DependencyOrder() {}

    /** Returns all that the roots reach. For a cycle, throws what {@code onCycle} makes of its members. */
    static <T> Set<T> of(
            Iterable<T> roots, Function<T, List<T>> dependencies, Function<List<T>, ModelException> onCycle) {
        Set<T> done = new LinkedHashSet<>();
        SequencedMap<T, Iterator<T>> path = new LinkedHashMap<>();
        for (T root : roots) {
            if (!done.contains(root)) {
                path.put(root, dependencies.apply(root).iterator());
            }
            while (!path.isEmpty()) {
                Iterator<T> remaining = path.lastEntry().getValue();
                if (!remaining.hasNext()) {
                    done.add(path.pollLastEntry().getKey());
                    continue;
                }
                T next = remaining.next();
                if (path.containsKey(next)) {
                    throw onCycle.apply(path.keySet().stream()
                            .dropWhile(member -> !member.equals(next))
                            .toList());
                }
                if (!done.contains(next)) {
                    path.put(next, dependencies.apply(next).iterator());
                }
            }
        }
        return done;
    }

    /** Writes a cycle as {@code a -> b -> a}, shortened if it is long. */
    static <T> String describe(List<T> cycle, Function<T, String> name) {
        int shown = 12;
        return cycle.stream().limit(shown).map(name).collect(Collectors.joining(" -> "))
                + (cycle.size() > shown ? " -> ... -> " : " -> ")
                + name.apply(cycle.getFirst());
    }
}
