package org.reachline.check.job;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import org.reachline.model.language.text.Allowance;
import org.reachline.semantics.warning.Warning;

/**
 * The warnings that a model surely has.
 *
 * @param unjudged the kinds of which it may have more, with the configurations that would get them
 */
record KnownWarnings(List<Warning> list, SetMultimap<Allowance, Integer> unjudged) {
    static final KnownWarnings NONE = new KnownWarnings(List.of(), ImmutableSetMultimap.of());

    List<String> unjudgedKinds() {
        return unjudged.keySet().stream().map(Allowance::word).toList();
    }
}
