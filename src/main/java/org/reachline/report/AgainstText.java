package org.reachline.report;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Against;
import org.reachline.check.Counterexample;
import org.reachline.check.Findings;
import org.reachline.check.Result;

/** Puts into words how a revision compares with an old model. */
public final class AgainstText {
    private AgainstText() {}

    /** Returns a line for the summary of many results, if this one has new findings. */
    public static Optional<String> news(Result result) {
        return Optional.ofNullable(result.against())
                .filter(against -> !against.fresh().isEmpty())
                .map(against -> Printable.line(result.model() + ": " + verdict(against)));
    }

    static String verdict(Against against) {
        return against.fresh().isEmpty() ? "nothing new" : "NEW: " + Words.some(against.fresh());
    }

    /** Returns what was edited and fixed. */
    static List<String> details(Against against) {
        List<String> lines = new ArrayList<>();
        if (against.error() != null) {
            lines.add(
                    "The old model has no verdict, so a finding may be older than it looks. It is " + against.error());
        }
        if (!against.edits().isEmpty()) {
            lines.add("Edited:");
        } else if (against.error() == null) {
            lines.add("Edited: nothing that changes the meaning");
        }
        against.edits().forEach(edit -> lines.add("  " + edit));
        if (!against.fixed().isEmpty()) {
            lines.add("Fixed: " + Words.some(against.fixed()));
        }
        return lines;
    }

    /** Returns the word that goes before the verdict on some findings: are they new, or all known? */
    static String age(@Nullable Against against, Stream<String> findings) {
        if (against == null) {
            return "";
        }
        return findings.map(finding -> isNew(against, finding))
                .reduce(Boolean::logicalOr)
                .map(fresh -> fresh ? "NEW: " : "known: ")
                .orElse("");
    }

    /** Without an old model every finding counts as new. */
    static List<Counterexample> newAmong(@Nullable Against against, List<Counterexample> found) {
        return found.stream()
                .filter(one -> against == null || isNew(against, Findings.name(one)))
                .toList();
    }

    private static boolean isNew(Against against, String finding) {
        return Collections.binarySearch(against.fresh(), finding) >= 0;
    }
}
