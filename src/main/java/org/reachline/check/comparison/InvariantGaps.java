package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Invariant;

/**
 * Finds a model's gaps: the invariants of a base that a configuration lacks, although it has the instances that they
 * read. A gap that a configuration merely inherits is that of its base. Not thread-safe.
 */
final class InvariantGaps {
    private final CheckedModel side;
    private final Function<Configuration, Map<Invariant, String>> meanings;

    /** For each configuration, all that it lacks of its bases, by meaning. */
    private final Map<String, Map<String, Lack>> lacks = new HashMap<>();

    /** @param gapOf where the gap begins, or null if an instance is missing, so that it is no gap */
    private record Lack(
            String invariant,
            Set<String> instances,
            @Nullable String gapOf) {}

    InvariantGaps(CheckedModel side, Function<Configuration, Map<Invariant, String>> meanings) {
        this.side = side;
        this.meanings = meanings;
    }

    Stream<Obligation> inEntered() {
        Set<String> entered = side.surelyEntered();
        return side.nets().stream()
                .map(Configuration::name)
                .filter(entered::contains)
                .flatMap(name -> lacksOf(name).entrySet().stream())
                .flatMap(entry -> Stream.ofNullable(entry.getValue().gapOf())
                        .map(where -> gap(entry.getValue().invariant(), entry.getKey(), where)));
    }

    private Obligation gap(String invariant, String meaning, String where) {
        boolean restated =
                side.net(where).invariants().stream().map(Invariant::name).anyMatch(invariant::equals);
        return new Obligation(invariant + (restated ? " is changed" : " is gone"), meaning, where, null);
    }

    private Map<String, Lack> lacksOf(String configuration) {
        Stream.iterate(configuration, name -> name != null && !lacks.containsKey(name), side.parsed.bases()::get)
                .toList()
                .reversed()
                .forEach(name -> lacks.put(name, inherit(side.net(name))));
        return requireNonNull(lacks.get(configuration));
    }

    /** Needs the lacks of its base. */
    private Map<String, Lack> inherit(Configuration net) {
        String baseName = side.parsed.bases().get(net.name());
        if (baseName == null) {
            return Map.of();
        }
        Configuration base = side.net(baseName);
        Map<String, Lack> lacking = new LinkedHashMap<>(lacks.get(baseName));
        meanings.apply(base)
                .forEach((invariant, meaning) ->
                        lacking.putIfAbsent(meaning, new Lack(invariant.name(), instancesRead(invariant, base), null)));
        meanings.apply(net).values().forEach(lacking::remove);
        Set<String> instances = net.instances().stream().map(Instance::path).collect(Collectors.toSet());
        lacking.replaceAll((_, lack) -> new Lack(
                lack.invariant(),
                lack.instances(),
                instances.containsAll(lack.instances()) ? requireNonNullElse(lack.gapOf(), net.name()) : null));
        return lacking;
    }

    /** Returns top-level instances, since a configuration can remove no others. */
    private static Set<String> instancesRead(Invariant invariant, Configuration net) {
        return invariant
                .formula()
                .places()
                .map(place -> net.places().get(place).name())
                .map(path -> path.substring(0, path.indexOf('.')))
                .collect(Collectors.toSet());
    }
}
