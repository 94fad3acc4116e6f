package org.reachline.check.comparison;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Finding;
import org.reachline.semantics.warning.Phrases;

/**
 * One place in which a revision checks less than the old model.
 *
 * @param statement says how, without the place
 * @param name what {@code --accept} calls it
 * @param where a configuration, {@link #MODULE} and a module's name, or {@link Obligation#EVERYWHERE}
 * @param rule that of the findings which it may keep from being found, or null for all those of its configuration
 */
record Loss(
        String statement,
        String name,
        String where,
        @Nullable String rule) {
    static final String MODULE = "module ";

    private static final int MOST_LINES = 40;

    Loss(String statement, String name, String where) {
        this(statement, name, where, name);
    }

    boolean isOfModule() {
        return where.startsWith(MODULE);
    }

    /** Whether it may be the reason why the revision lacks a finding of the old model. */
    boolean mayHide(Finding finding) {
        return (rule == null || rule.equals(finding.rule()))
                && (where.equals(Obligation.EVERYWHERE)
                        || finding.configuration() == null
                        || where.equals(finding.configuration()));
    }

    /** Returns a line for each statement, with all its places. */
    static List<String> lines(List<Loss> losses) {
        SetMultimap<String, String> places = LinkedHashMultimap.create();
        losses.forEach(loss -> places.put(loss.statement, loss.where));
        Stream<String> first = places.asMap().entrySet().stream()
                .limit(MOST_LINES)
                .map(entry -> entry.getKey()
                        + (entry.getValue().contains(Obligation.EVERYWHERE)
                                ? ""
                                : " in " + Phrases.list(entry.getValue(), "and")));
        int rest = places.keySet().size() - MOST_LINES;
        return Stream.concat(first, rest > 0 ? Stream.of("and " + rest + " more") : Stream.empty())
                .toList();
    }
}
