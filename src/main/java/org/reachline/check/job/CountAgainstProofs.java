package org.reachline.check.job;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Undecided;
import org.reachline.model.language.text.Allowance;
import org.reachline.platform.failure.Defects;

/** Holds what the deciders have said against a complete count. The count stands, and each difference is a defect. */
final class CountAgainstProofs {
    private CountAgainstProofs() {}

    /** Returns the count's result. If the two agree, the deciders' verdicts stand in for the properties that it leaves undecided.
     * Otherwise it runs {@code onDifference}. */
    static Result.Complete join(Result.Complete count, DecidedResult proofs, Runnable onDifference) {
        Result.Decided decided = proofs.result("", null);
        List<String> differences = differences(count, decided);
        if (!differences.isEmpty()) {
            Defects.note(
                    "a proof",
                    new IllegalStateException(
                            "a count contradicts what was decided of " + differences + " in " + count.model()));
            onDifference.run();
            return count;
        }
        Set<String> counted =
                count.properties().stream().map(PropertyResult::title).collect(Collectors.toSet());
        Set<String> open = count.undecided().stream().map(Undecided::name).collect(Collectors.toSet());
        Set<String> stillOpen =
                decided.undecided().stream().map(Undecided::name).collect(Collectors.toSet());
        List<PropertyResult> further = decided.properties().stream()
                .filter(one ->
                        open.contains(one.name()) && !stillOpen.contains(one.name()) && !counted.contains(one.title()))
                .filter(one -> one.configuration() == null || count.entered().contains(one.configuration()))
                .toList();
        Set<String> settled = further.stream().map(PropertyResult::name).collect(Collectors.toSet());
        return count.with(
                Stream.concat(count.properties().stream(), further.stream()).toList(),
                count.undecided().stream()
                        .filter(one -> !settled.contains(one.name()))
                        .toList(),
                count.against());
    }

    static List<String> differences(Result.Complete count, Result.Decided decided) {
        List<String> differences = new ArrayList<>();
        Streams.forEachPair(count.configurations().stream(), decided.configurations().stream(), (exact, proved) -> {
            if ((proved.entered() != null && proved.surelyEntered() != exact.surelyEntered())
                    || (proved.states() != null && !proved.states().equals(exact.states()))
                    || (proved.deadlock() != null && proved.hasDeadlock() != exact.hasDeadlock())) {
                differences.add(exact.name());
            }
        });
        Set<Finding> exactFindings = Set.copyOf(Findings.of(count));
        Set<Finding> provedFindings = Set.copyOf(Findings.of(decided));
        Set<String> exactlyOpen = Set.copyOf(count.undecidedNames());
        Set<String> provedOpen = Set.copyOf(decided.undecidedNames());
        Stream.concat(
                        Sets.difference(exactFindings, provedFindings).stream()
                                .filter(one -> !provedOpen.contains(one.name())),
                        Sets.difference(provedFindings, exactFindings).stream()
                                .filter(one -> !exactlyOpen.contains(one.name())))
                .filter(CountAgainstProofs::hasOneName)
                .forEach(finding -> differences.add(finding.name()));
        Map<String, PropertyResult> exact = new HashMap<>();
        count.properties().forEach(property -> exact.put(property.title(), property));
        for (PropertyResult proved : decided.properties()) {
            PropertyResult measured = exact.get(proved.title());
            if (measured != null && !agree(measured, proved)) {
                differences.add(proved.title());
            }
        }
        return differences.stream().distinct().toList();
    }

    /** The others are named by where a trace happens to end, or by subjects that an undecided warning lacks. */
    private static boolean hasOneName(Finding finding) {
        return finding.kind() != Counterexample.Kind.PROPERTY
                || Allowance.named(finding.rule())
                        .map(what -> what != Allowance.FAIR_PATH_EXISTS && !what.isWarning())
                        .orElse(true);
    }

    private static boolean agree(PropertyResult measured, PropertyResult proved) {
        return measured.holds() == proved.holds()
                && isAtMost(measured.value(), proved.value())
                && isAtMost(proved.value(), measured.value())
                && isAtMost(measured.value(), proved.atMost())
                && isAtMost(measured.least(), proved.least())
                && isAtMost(proved.least(), measured.least())
                && isAtMost(proved.atLeast(), measured.least());
    }

    /** A count does not measure the longest times, nor those of a property that is vacuous. */
    private static boolean isAtMost(@Nullable BigInteger low, @Nullable BigInteger high) {
        return low == null || high == null || low.compareTo(high) <= 0;
    }
}
