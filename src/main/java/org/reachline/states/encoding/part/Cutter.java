package org.reachline.states.encoding.part;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.model.Instance;
import org.reachline.model.Transition;
import org.reachline.semantics.space.Component;
import org.reachline.semantics.space.GrowingSpace;
import org.reachline.semantics.space.Spaces;
import org.reachline.semantics.step.IndexedNet;

/**
 * Cuts a configuration into the largest instances whose spaces are small enough for tables. What it finds does not
 * depend on what is stored. For one use by one thread.
 */
final class Cutter {
    /** A space of up to this many states is built faster than it is fetched. */
    private static final int TINY_STATES = 512;

    /** An instance is not tried whole if the spaces of its pieces multiply to more than this. */
    private static final double MAX_PRODUCT = 1 << 28;

    private final IndexedNet net;
    private final Supplier<Spaces> spaces;
    private final long[] caps;

    /** The caps on tokens serve for pieces that are too large without them. */
    Cutter(IndexedNet net, Supplier<Spaces> spaces, long[] caps) {
        this.net = net;
        this.spaces = spaces;
        this.caps = caps;
    }

    /** Returns pieces that cover the configuration, or nothing if one is too large however it is cut. */
    Optional<List<Piece>> cut() {
        return cutAll(net.configuration().instances());
    }

    private Optional<List<Piece>> cutAll(List<Instance> instances) {
        List<Piece> pieces = new ArrayList<>();
        for (Instance instance : instances) {
            Optional<List<Piece>> found = cut(instance);
            if (found.isEmpty()) {
                return Optional.empty();
            }
            pieces.addAll(found.get());
        }
        return Optional.of(pieces);
    }

    private Optional<List<Piece>> cut(Instance instance) {
        List<Instance> children = instance.children().isEmpty() ? Islands.of(net, instance) : instance.children();
        if (instance.children().isEmpty() && children.size() == 1) {
            Component component = componentOf(instance);
            return complete(component, List.of())
                    .or(() -> isWhole(component) ? Optional.empty() : capped(component))
                    .map(List::of);
        }
        return cutAll(children)
                .map(pieces -> mayJoin(pieces)
                        ? complete(componentOf(instance), pieces).map(List::of).orElse(pieces)
                        : pieces);
    }

    private static boolean mayJoin(List<Piece> pieces) {
        double product = 1;
        for (Piece piece : pieces) {
            product *= piece.complete() ? piece.part().size() : Double.POSITIVE_INFINITY;
        }
        return pieces.size() > 1 && product <= MAX_PRODUCT;
    }

    private Optional<Piece> complete(Component component, List<Piece> finer) {
        long[] noCaps = new long[component.places().size()];
        Arrays.fill(noCaps, Integer.MAX_VALUE);
        GrowingPart tiny = new GrowingPart(component, new GrowingSpace(component), noCaps);
        if (tiny.close(TINY_STATES)) {
            return Optional.of(new Piece(tiny, true, finer));
        }
        if (runsAway(component, tiny) || isWhole(component)) {
            return Optional.empty();
        }
        Optional<GrowingPart> part = spaces.get()
                .find(component, Part.MAX_STATES)
                .map(found -> new GrowingPart(component, new GrowingSpace(component, found.space()), noCaps))
                .filter(stored -> stored.close(Part.MAX_STATES));
        return part.map(closed -> new Piece(closed, true, finer));
    }

    /** Listing the space of a whole configuration would be exploring it, only more slowly. */
    private boolean isWhole(Component component) {
        return component.transitions().size() == net.transitionCount();
    }

    /** Guesses that a component is unbounded alone: a place has more tokens than its numbers could account for. */
    private boolean runsAway(Component component, GrowingPart begun) {
        long explicable = Arrays.stream(begun.state(0).marking()).asLongStream().sum();
        for (int index : component.transitions()) {
            explicable += net.transition(index).puts().stream()
                    .mapToLong(Transition.Put::weight)
                    .sum();
            explicable += net.transition(index)
                    .tests()
                    .mapToLong(Transition.Test::threshold)
                    .sum();
        }
        long limit = explicable;
        return IntStream.range(0, begun.size())
                .flatMap(number -> Arrays.stream(begun.state(number).marking()))
                .anyMatch(tokens -> tokens > limit);
    }

    private Optional<Piece> capped(Component component) {
        long[] localCaps =
                component.places().stream().mapToLong(place -> caps[place]).toArray();
        GrowingPart part = new GrowingPart(component, new GrowingSpace(component), localCaps);
        return part.close(Part.MAX_STATES) ? Optional.of(new Piece(part, false, List.of())) : Optional.empty();
    }

    private Component componentOf(Instance instance) {
        return Component.of(net.configuration(), List.of(instance), net.rules());
    }
}
