package org.reachline.model.language.text;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.reachline.model.language.diagnostic.ModelException;

/** Sorts things after those that they depend on, without recursion, so that a chain may have any length. */
public final class DependencyOrder {
    private static final int LONGEST_CYCLE_SHOWN = 12;

    private DependencyOrder() {}

    /** Returns all that the roots reach. For a cycle, throws what {@code onCycle} makes of its members. */
    public static <T> Set<T> of(
            Iterable<T> roots, Function<T, List<T>> dependencies, Function<List<T>, ModelException> onCycle) {
        Set<T> order = new LinkedHashSet<>();
        Optional<List<T>> cycle = sort(roots, dependencies, order);
        if (cycle.isPresent()) {
            throw onCycle.apply(cycle.get());
        }
        return order;
    }

    /** Returns the members of one cycle that the roots reach, each depending on the next. */
    public static <T> Optional<List<T>> findCycle(Iterable<T> roots, Function<T, List<T>> dependencies) {
        return sort(roots, dependencies, new HashSet<>());
    }

    private static <T> Optional<List<T>> sort(Iterable<T> roots, Function<T, List<T>> dependencies, Set<T> done) {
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
                    return Optional.of(path.keySet().stream()
                            .dropWhile(member -> !member.equals(next))
                            .toList());
                }
                if (!done.contains(next)) {
                    path.put(next, dependencies.apply(next).iterator());
                }
            }
        }
        return Optional.empty();
    }

    /** Writes a cycle as {@code a -> b -> a}, shortened if it is long. */
    public static <T> String describe(List<T> cycle, Function<T, String> name) {
        return cycle.stream().limit(LONGEST_CYCLE_SHOWN).map(name).collect(Collectors.joining(" -> "))
                + (cycle.size() > LONGEST_CYCLE_SHOWN ? " -> ... -> " : " -> ")
                + name.apply(cycle.getFirst());
    }
}
