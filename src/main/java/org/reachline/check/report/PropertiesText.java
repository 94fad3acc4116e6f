package org.reachline.check.report;

import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Finding;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.model.language.text.Allowance;

/**
 * The table of a model's own properties, and the messages of all that fail. A local property is listed for each configuration,
 * so in a long list those of one name and verdict share a row.
 */
record PropertiesText(Result.Judged result) {
    private static final int MOST_UNFOLDED = 60;

    /** Each part comes after an empty line. */
    List<String> lines() {
        List<String> lines = new ArrayList<>();
        Collection<List<PropertyResult>> groups = groups();
        List<List<PropertyResult>> own = groups.stream()
                .filter(group -> Allowance.named(group.getFirst().name()).isEmpty())
                .toList();
        if (!own.isEmpty()) {
            lines.add("");
            lines.addAll(table(own).lines());
        }
        for (List<PropertyResult> group : groups) {
            if (!group.getFirst().holds()) {
                lines.add("");
                lines.addAll(VerdictText.failures(group.getFirst(), result.against()));
                if (group.size() > 1) {
                    lines.add("It also fails in "
                            + Wording.some(group.stream()
                                    .skip(1)
                                    .map(PropertyResult::configuration)
                                    .toList()));
                }
            }
        }
        return lines;
    }

    /** A new failure never shares a row with a known one. */
    private Collection<List<PropertyResult>> groups() {
        RevisionComparison against = result.against();
        return result.properties().size() <= MOST_UNFOLDED
                ? Lists.transform(result.properties(), List::of)
                : result.properties().stream()
                        .collect(Collectors.groupingBy(
                                property -> List.of(
                                        property.name(),
                                        property.holds(),
                                        property.holds() ? "" : AgainstText.age(against, Finding.of(property))),
                                LinkedHashMap::new,
                                Collectors.toList()))
                        .values();
    }

    private static TextTable table(List<List<PropertyResult>> groups) {
        boolean anyLeast = groups.stream().flatMap(List::stream).anyMatch(property -> shortest(property) != null);
        boolean anyProof = groups.stream().flatMap(List::stream).anyMatch(property -> property.provedBy() != null);
        TextTable table =
                new TextTable("Property", "Verdict", ">Value", anyLeast ? ">Least" : "", anyProof ? "Decided by" : "");
        for (List<PropertyResult> group : groups) {
            // Where one has no time, the group has none.
            PropertyResult slowest = Collections.max(
                    group,
                    Comparator.comparing(PropertiesText::longest, Comparator.nullsLast(Comparator.naturalOrder())));
            PropertyResult quickest = Collections.min(
                    group,
                    Comparator.comparing(PropertiesText::shortest, Comparator.nullsFirst(Comparator.naturalOrder())));
            table.add(
                    group.size() == 1
                            ? slowest.title()
                            : slowest.name() + " in " + Wording.count(group.size(), "configuration"),
                    slowest.holds() ? "holds" : "FAILS",
                    VerdictText.value(slowest, time -> Wording.time(time, slowest.unit())),
                    VerdictText.least(quickest, time -> Wording.time(time, quickest.unit())),
                    group.stream()
                            .flatMap(property -> Stream.ofNullable(property.provedBy()))
                            .distinct()
                            .collect(Collectors.joining("; ")));
        }
        return table;
    }

    private static @Nullable BigInteger longest(PropertyResult property) {
        return property.value() != null ? property.value() : property.atMost();
    }

    private static @Nullable BigInteger shortest(PropertyResult property) {
        return property.least() != null ? property.least() : property.atLeast();
    }
}
