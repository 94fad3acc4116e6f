package org.reachline.check.report;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Counterexample.Kind;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.model.language.text.Allowance;

/** Puts what was found into a few words. */
public final class VerdictText {
    private static final int NAMED_PROPERTIES = 5;

    private VerdictText() {}

    /** Whether a result is complete, and nothing was found or left undecided. */
    public static boolean isClean(Result result) {
        return result instanceof Result.Complete complete
                && complete.undecided().isEmpty()
                && Findings.of(result).isEmpty();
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
            ConfigurationResult configuration,
            List<Finding> failing,
            List<String> undecided,
            @Nullable RevisionComparison against) {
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
        if (configuration.states().signum() == 0) {
            findings.addFirst("never entered");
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

    static String of(Result.Complete result) {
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
        if (!findings.isEmpty()) {
            return String.join(", ", findings);
        }
        return result.deadlock()
                ? "ok, no deadlock but a planned end, and no violated invariant"
                : "ok, no deadlock and no violated invariant";
    }

    public static String undecided(List<String> names) {
        return "UNDECIDED: " + Wording.some(names);
    }

    private static boolean isDeadlocked(ConfigurationResult configuration) {
        return configuration.deadlock() && !configuration.deadlockAllowed();
    }
}
