package org.reachline.report;

import java.util.ArrayList;
import java.util.List;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;

/** Puts what was found into a few words. */
public final class VerdictText {
    private VerdictText() {}

    /** Whether a result is complete, and nothing was found. */
    public static boolean isClean(Result result) {
        return result instanceof Result.Complete complete
                && complete.counterexamples().isEmpty()
                && complete.failedProperties().isEmpty();
    }

    static String of(PropertyResult property) {
        return property.holds()
                ? "holds"
                : property.location() + ": " + property.name() + " fails: " + property.message();
    }

    static String of(ConfigurationResult configuration) {
        List<String> findings = new ArrayList<>();
        if (configuration.deadlock()) {
            findings.add("DEADLOCK");
        }
        if (!configuration.violated().isEmpty()) {
            findings.add("VIOLATES " + Words.some(configuration.violated()));
        }
        if (findings.isEmpty()) {
            return configuration.states().signum() == 0 ? "never entered" : "ok";
        }
        return String.join(", ", findings);
    }

    static String of(Result.Complete result) {
        long deadlocks = result.configurations().stream()
                .filter(ConfigurationResult::deadlock)
                .count();
        long violations = result.configurations().stream()
                .filter(configuration -> !configuration.violated().isEmpty())
                .count();
        List<String> findings = new ArrayList<>();
        String ofAll = " of " + Words.count(result.configurations().size(), "configuration");
        if (deadlocks > 0) {
            findings.add("DEADLOCK in " + deadlocks + ofAll);
        }
        if (violations > 0) {
            findings.add("INVARIANT VIOLATED in " + violations + ofAll);
        }
        result.failedProperties().forEach(property -> findings.add("PROPERTY " + property.name() + " FAILS"));
        return findings.isEmpty() ? "ok, no deadlock and no violated invariant" : String.join(", ", findings);
    }
}
