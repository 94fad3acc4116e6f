package org.reachline.model.language.text;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Place;
import org.reachline.model.SpreadVariable;
import org.reachline.model.Transition;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Reference;

/** Tells what a full path means in one configuration of a flat model. Not thread-safe. */
final class ConfigurationNames {
    private static final int AMBIGUOUS = -1;

    final Configuration net;

    /** Null for a PNML net, whose ids are no paths, even if they have dots. */
    private final @Nullable Signals signals;

    private final Supplier<Map<String, Integer>> places;
    private final Supplier<Map<String, Integer>> transitions;

    enum Kind {
        PLACE("a place"),
        CONDITION("a condition output"),
        STEP("a step"),
        ABSENT("nothing");

        final String phrase;

        Kind(String phrase) {
            this.phrase = phrase;
        }
    }

    ConfigurationNames(Configuration net, @Nullable Signals signals) {
        this.net = net;
        this.signals = signals;
        places = Suppliers.memoize(() -> indexes(Lists.transform(net.places(), Place::name)));
        transitions = Suppliers.memoize(() -> indexes(Lists.transform(net.transitions(), Transition::name)));
    }

    /**
     * A place comes first.
     *
     * @param asSide whether it is a whole side of a {@code leads to}, where a transition comes before a condition output
     */
    Kind kindOf(Reference path, boolean asSide) {
        if (places.get().containsKey(path.text())) {
            return Kind.PLACE;
        }
        Optional<MemberBlock> owner = owner(path).map(scope -> scope.block);
        Name last = unquoted(path).last();
        boolean step = signals == null
                ? transitions.get().containsKey(path.text())
                : owner.filter(block -> block.hasStep(last)).isPresent();
        if (!(step && asSide)
                && owner.filter(block -> block.hasConditionOutput(last)).isPresent()) {
            return Kind.CONDITION;
        }
        return step ? Kind.STEP : Kind.ABSENT;
    }

    Optional<Integer> place(Reference path) {
        return find(places.get(), "places", path);
    }

    Optional<SpreadVariable> spread(Reference path) {
        return signals == null
                ? Optional.empty()
                : place(path)
                        .map(place -> SpreadVariable.at(place, net))
                        .filter(variable -> !variable.values().isEmpty());
    }

    Optional<Integer> transition(Reference path) {
        return find(transitions.get(), "transitions", path);
    }

    /** Returns the value of a path that means a condition output in a formula. */
    Optional<Formula> condition(Reference path) {
        return signals != null && kindOf(path, false) == Kind.CONDITION
                ? signals.output(unquoted(path))
                : Optional.empty();
    }

    /** Returns a transition, or the drivers of an event output. There are none if it is neither. */
    List<Integer> steps(Reference path) {
        return signals == null
                ? transition(path).stream().toList()
                : signals.steps(signals.root(), unquoted(path)).orElse(List.of());
    }

    /** Returns a transition or all those of an instance, if the path is either. */
    Optional<List<Integer>> transitionsAt(Reference path) {
        if (signals == null) {
            return transition(path).map(List::of);
        }
        Name last = unquoted(path).last();
        return owner(path)
                .filter(scope -> scope.block.transitions.has(last) || scope.block.instances.has(last))
                .map(scope -> scope.transitionsAt(new Reference(List.of(last))));
    }

    private Optional<InstanceScope> owner(Reference path) {
        return signals == null ? Optional.empty() : signals.root().owner(unquoted(path));
    }

    /** A path in double quotes comes as one name. */
    static Reference unquoted(Reference path) {
        return path.isLocal()
                ? new Reference(Splitter.on('.')
                        .splitToStream(path.text())
                        .map(part -> new Name(part, path.location()))
                        .toList())
                : path;
    }

    private static Optional<Integer> find(Map<String, Integer> indexes, String kinds, Reference path) {
        Integer index = indexes.get(path.text());
        if (index != null && index == AMBIGUOUS) {
            throw path.first()
                    .error("several %s are called '%s', and differ only in how its accents are encoded"
                            .formatted(kinds, path.text()));
        }
        return Optional.ofNullable(index);
    }

    /** The names in a formula are in NFC, while the ids of a PNML net are as its file has them. */
    private static Map<String, Integer> indexes(List<String> names) {
        Map<String, Integer> indexes = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            indexes.merge(Normalizer.normalize(names.get(index), Normalizer.Form.NFC), index, (_, _) -> AMBIGUOUS);
        }
        return indexes;
    }
}
