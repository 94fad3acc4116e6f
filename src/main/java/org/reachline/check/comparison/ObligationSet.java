package org.reachline.check.comparison;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.HashCode;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One model's obligations, which tell whether they stand in for another's. Immutable. */
final class ObligationSet {
    private final List<Obligation> all;
    private final ListMultimap<Meant, Obligation> byMeaning = ArrayListMultimap.create(16, 1);
    private final Set<Named> names = new HashSet<>();

    private record Meant(Obligation.Kind kind, HashCode meaning, String where) {}

    private record Named(Obligation.Kind kind, String name, String where) {}

    ObligationSet(Stream<Obligation> obligations) {
        all = obligations.sorted(Comparator.comparing(Obligation::kind)).toList();
        for (Obligation one : all) {
            byMeaning.put(new Meant(one.kind(), one.meaning(), one.where()), one);
            names.add(new Named(one.kind(), one.name(), one.where()));
        }
    }

    /** Returns them in the order of their kinds. */
    List<Obligation> all() {
        return all;
    }

    /** Whether one of those in some place asks at least as much. */
    boolean covers(Obligation other, String where) {
        return withMeaningOf(other, where).stream().anyMatch(own -> own.extent().covers(other.extent()));
    }

    List<Obligation> withMeaningOf(Obligation other, String where) {
        return byMeaning.get(new Meant(other.kind(), other.meaning(), where));
    }

    /** Says that none of those in some place covers it. */
    Loss lossOf(Obligation other, String where) {
        return other.loss(names.contains(new Named(other.kind(), other.name(), where)), where);
    }
}
