package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;

/**
 * Finds a model's gaps: the obligations of a base that a configuration lacks, although it has the instances that they
 * read. A gap that a configuration merely inherits is that of its base.
 */
final class InheritanceGaps {
    private final CheckedModel side;
    private final ListMultimap<String, Obligation> bequests;

    /** For each configuration, all that it lacks of its bases. */
    private final Map<String, List<Lack>> lacks = new HashMap<>();

    /** @param where the configuration in which it begins */
    record Gap(Obligation lacked, String where) {}

    /** @param gapOf where the gap begins, or null if an instance is missing, so that it is no gap */
    private record Lack(Obligation obligation, @Nullable String gapOf) {}

    private InheritanceGaps(CheckedModel side) {
        this.side = side;
        bequests = Multimaps.index(
                side.obligations().all().stream()
                        .filter(one -> one.kind().isInherited())
                        .iterator(),
                Obligation::where);
    }

    /** Returns the gaps of some configurations. */
    static List<Gap> in(CheckedModel side, Set<String> configurations) {
        InheritanceGaps gaps = new InheritanceGaps(side);
        return side.nets().stream()
                .map(Configuration::name)
                .filter(configurations::contains)
                .flatMap(name -> gaps.lacksOf(name).stream())
                .flatMap(lack -> Stream.ofNullable(lack.gapOf()).map(where -> new Gap(lack.obligation(), where)))
                .distinct()
                .toList();
    }

    private List<Lack> lacksOf(String configuration) {
        Stream.iterate(configuration, name -> name != null && !lacks.containsKey(name), side.parsed.bases()::get)
                .toList()
                .reversed()
                .forEach(name -> lacks.put(name, inherit(side.net(name))));
        return requireNonNull(lacks.get(configuration));
    }

    /** Needs the lacks of its base. */
    private List<Lack> inherit(Configuration net) {
        String base = side.parsed.bases().get(net.name());
        if (base == null) {
            return List.of();
        }
        Set<String> instances = net.instances().stream().map(Instance::path).collect(Collectors.toSet());
        return Stream.concat(lacksOf(base).stream(), bequests.get(base).stream().map(one -> new Lack(one, null)))
                .filter(lack -> !side.obligations().covers(lack.obligation(), net.name()))
                .map(lack -> new Lack(
                        lack.obligation(),
                        instancesOf(lack.obligation()).allMatch(instances::contains)
                                ? requireNonNullElse(lack.gapOf(), net.name())
                                : null))
                .toList();
    }

    /** Returns those that it reads or stands in. They are top-level instances, since a configuration can remove no others. */
    private static Stream<String> instancesOf(Obligation obligation) {
        return Stream.concat(Stream.of(obligation.name()), obligation.reads().stream())
                .filter(path -> path.contains("."))
                .map(path -> path.substring(0, path.indexOf('.')));
    }
}
