package org.reachline.check.report;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.check.ConfigurationVerdict;
import org.reachline.check.Counterexample.Kind;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.model.LeftOut;
import org.reachline.model.language.text.Allowance;

/** Puts what was found into a few words. */
public final class VerdictText {
    /** The verdict on a check with {@code --only} that has found nothing. */
    public static final String OK_IN_PART = "ok in what --only selects";

    private static final int NAMED_PROPERTIES = 5;

    private VerdictText() {}

    /** Whether a result has all that was asked for, and nothing was found or left undecided. */
    public static boolean isClean(Result result) {
        return result instanceof Result.Judged judged
                && judged.undecided().isEmpty()
                && !lacksWantedCounts(result)
                && Findings.of(result).isEmpty();
    }

    /** Whether a result has its verdicts, but its count has met a limit. */
    public static boolean lacksWantedCounts(Result result) {
        return result instanceof Result.Decided decided && decided.error() != null;
    }

    /** Returns a line for each failure of a property, the new ones first. */
    static List<String> failures(PropertyResult property, @Nullable RevisionComparison against) {
        return Wording.someLines(property.failures()
                .sorted(Comparator.comparing(failure -> against != null && !against.isNew(Finding.of(failure))))
                .map(failure -> AgainstText.age(against, Finding.of(failure)) + failure.location() + ": "
                        + failure.title() + " fails: " + failure.message())
                .distinct()
                .toList());
    }

    /**
     * Takes the failures of properties in the configuration, and the names of those that are undecided there. New
     * findings come before known ones.
     */
    static String of(
            ConfigurationVerdict configuration, List<Finding> failing, List<String> undecided, Result.Judged result) {
        RevisionComparison against = result.against();
        LeftOut left = result.leftOut();
        List<Finding> all = new ArrayList<>();
        if (isDeadlocked(configuration)) {
            all.add(new Finding(Kind.DEADLOCK, Allowance.DEADLOCK.word(), null, configuration.name()));
        }
        configuration
                .violated()
                .forEach(name -> all.add(new Finding(Kind.INVARIANT, name, null, configuration.name())));
        all.addAll(failing);
        all.sort(Comparator.comparing(finding -> against != null && !against.isNew(finding)));
        List<String> findings = new ArrayList<>();
        Multimaps.index(all, finding -> AgainstText.age(against, finding))
                .asMap()
                .forEach((age, ofAge) -> findings.add(age + describe(ofAge)));
        if (!undecided.isEmpty()) {
            findings.add("UNDECIDED " + Wording.some(undecided));
        }
        if (configuration.neverEntered()) {
            findings.addFirst("never entered");
        } else if (configuration.deadlockAllowed()
                && left != null
                && left.deadlocks().contains(configuration.name())) {
            findings.add((findings.isEmpty() ? "ok, but " : "") + "its deadlock is left out");
        } else if (findings.isEmpty()) {
            findings.add(configuration.deadlockAllowed() ? "ok, a planned end" : "ok");
        }
        return String.join(", ", findings);
    }

    private static String describe(Collection<Finding> findings) {
        SetMultimap<Kind, String> rules = LinkedHashMultimap.create();
        findings.forEach(finding -> rules.put(finding.kind(), finding.rule()));
        return rules.keySet().stream()
                .map(kind -> switch (kind) {
                    case DEADLOCK -> "DEADLOCK";
                    case INVARIANT -> "VIOLATES " + Wording.some(rules.get(kind));
                    case PROPERTY -> "FAILS " + Wording.some(rules.get(kind));
                })
                .collect(Collectors.joining(", "));
    }

    static String of(Result.Judged result) {
        long deadlocks = result.configurations().stream()
                .filter(VerdictText::isDeadlocked)
                .count();
        long violations = result.configurations().stream()
                .filter(configuration -> !configuration.violated().isEmpty())
                .count();
        List<String> findings = new ArrayList<>();
        String ofAll = " of " + Wording.count(result.configurations().size(), "configuration");
        if (deadlocks > 0) {
            findings.add("DEADLOCK in " + deadlocks + ofAll);
        }
        if (violations > 0) {
            findings.add("INVARIANT VIOLATED in " + violations + ofAll);
        }
        List<PropertyResult> failed = result.failedProperties();
        failed.stream()
                .limit(NAMED_PROPERTIES)
                .forEach(property -> findings.add("PROPERTY " + property.title() + " FAILS"));
        if (failed.size() > NAMED_PROPERTIES) {
            findings.add("and " + (failed.size() - NAMED_PROPERTIES) + " more");
        }
        if (!result.undecided().isEmpty()) {
            findings.add(undecided(result.undecidedNames()));
        }
        if (lacksWantedCounts(result)) {
            findings.add(findings.isEmpty() ? "all requirements hold, but the states are NOT COUNTED" : "NOT COUNTED");
        }
        if (!findings.isEmpty()) {
            return String.join(", ", findings);
        }
        if (result.leftOut() != null) {
            return OK_IN_PART;
        }
        return result.configurations().stream().anyMatch(ConfigurationVerdict::hasDeadlock)
                ? "ok, no deadlock but a planned end, and no violated invariant"
                : "ok, no deadlock and no violated invariant";
    }

    /** Returns the lines that say under which {@code --set} and {@code --only} a result holds. */
    static List<String> conditions(Result result) {
        List<String> lines = new ArrayList<>();
        Map<String, String> settings = result.settings().written();
        if (!settings.isEmpty()) {
            lines.add("With " + Wording.settings(settings));
        }
        LeftOut left = result instanceof Result.Judged judged ? judged.leftOut() : null;
        if (left != null) {
            lines.add("Only " + String.join(", ", left.only()));
            if (!left.configurations().isEmpty()) {
                lines.add("Left out: %s (%s)"
                        .formatted(
                                Wording.count(left.configurations().size(), "configuration"),
                                Wording.some(left.configurations())));
            }
            if (!left.requirements().isEmpty()) {
                lines.add("Left out: %s (%s)"
                        .formatted(
                                Wording.count(left.requirements().size(), "requirement"),
                                Wording.some(left.requirements())));
            }
        }
        return lines;
    }

    public static String undecided(List<String> names) {
        return "UNDECIDED: " + Wording.some(names);
    }

    private static boolean isDeadlocked(ConfigurationVerdict configuration) {
        return configuration.hasDeadlock() && !configuration.deadlockAllowed();
    }

    /** Returns the longest time or the bound of a property, which may be known only as "at most 12". It is empty if there is none. */
    static String value(PropertyResult property, Function<BigInteger, String> spelling) {
        return measure(property.value(), "at most ", property.atMost(), spelling);
    }

    /** The same for its shortest time. */
    static String least(PropertyResult property, Function<BigInteger, String> spelling) {
        return measure(property.least(), "at least ", property.atLeast(), spelling);
    }

    private static String measure(
            @Nullable BigInteger exact,
            String words,
            @Nullable BigInteger bound,
            Function<BigInteger, String> spelling) {
        if (exact != null) {
            return spelling.apply(exact);
        }
        return bound == null ? "" : words + spelling.apply(bound);
    }
}
