package org.reachline.check;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells which configurations of an old model the bases of a revision stand for. */
final class Templates {
    private final Map<String, String> bases;
    private final Set<String> oldNames;
    private final SetMultimap<String, String> formerNames = LinkedHashMultimap.create();

    /** A new base stands for the one that is gone from the same rank above one of its heirs, or else for the highest. */
    Templates(Map<String, String> oldBases, Set<String> oldNames, Map<String, String> bases, Set<String> names) {
        this.bases = bases;
        this.oldNames = oldNames;
        for (String heir : oldNames.stream().filter(names::contains).sorted().toList()) {
            formerNames.put(heir, heir);
            List<String> went = ancestry(oldBases.get(heir), oldBases, names).toList();
            List<String> came = ancestry(bases.get(heir), bases, oldNames).toList();
            for (int rank = 0; !went.isEmpty() && rank < came.size(); rank++) {
                formerNames.put(came.get(rank), went.get(Math.min(rank, went.size() - 1)));
            }
        }
    }

    /** Returns the bases of a new configuration, up to the first that is not new. What that one had waived is no news. */
    List<String> basesOfNew(String configuration) {
        return ancestry(configuration, bases, oldNames)
                .flatMap(name -> Stream.ofNullable(bases.get(name)))
                .toList();
    }

    Set<String> formerNames(String base) {
        return formerNames.get(base);
    }

    /** Returns a configuration, if there is one, and its bases below the first of {@code ends}. */
    private static Stream<String> ancestry(@Nullable String first, Map<String, String> bases, Set<String> ends) {
        return Stream.iterate(first, name -> name != null && !ends.contains(name), bases::get);
    }
}
