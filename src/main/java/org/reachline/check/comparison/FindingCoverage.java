package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.check.ConfigurationVerdict;
import org.reachline.check.Finding;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.model.Configuration;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;

/** Tells which absent findings a result with verdicts rules out. The others it says nothing about. */
final class FindingCoverage {
    private final Map<String, ConfigurationVerdict> configurations;
    private final Map<String, PropertyResult> properties;
    private final Set<String> undecided;
    private final boolean entersAllOfOld;
    private final ParsedModel parsed;
    private final Map<String, Configuration> nets;

    FindingCoverage(Result.Judged result, Result old, ParsedModel parsed) {
        configurations = Maps.uniqueIndex(
                List.<ConfigurationVerdict>copyOf(result.configurations()), ConfigurationVerdict::name);
        properties = Maps.uniqueIndex(result.properties(), PropertyResult::title);
        entersAllOfOld = old instanceof Result.Judged earlier
                && earlier.configurations().stream().allMatch(row -> row.neverEntered() || enters(row.name()));
        undecided = Set.copyOf(result.undecidedNames());
        this.parsed = parsed;
        nets = Maps.uniqueIndex(parsed.model().configurations(), Configuration::name);
    }

    boolean rulesOut(Finding absent) {
        if (undecided.contains(absent.name()) || undecided.contains(absent.rule())) {
            return false;
        }
        String where = absent.configuration();
        if (absent.isOwnProperty()) {
            return properties.containsKey(absent.name());
        }
        if (where == null) {
            return entersAllOfOld && properties.containsKey(absent.rule()) && !isWaivedAnywhere(absent.rule());
        }
        ConfigurationVerdict configuration = configurations.get(where);
        if (configuration == null) {
            return false;
        }
        return switch (absent.kind()) {
            case DEADLOCK -> enters(where) && !configuration.hasDeadlock();
            case INVARIANT ->
                enters(where)
                        && requireNonNull(nets.get(where)).invariants().stream()
                                .anyMatch(invariant -> invariant.name().equals(absent.rule()));
            case PROPERTY -> judges(Allowance.named(absent.rule()).orElseThrow(), where);
        };
    }

    private boolean judges(Allowance property, String configuration) {
        if (!properties.containsKey(property.word()) || parsed.findingRules().allows(property, configuration)) {
            return false;
        }
        // A failure elsewhere lists the property, whether or not it was decided here.
        if (property == Allowance.NO_TIME_LOCK
                && parsed.findingRules().allows(Allowance.TIME_LOCK_UNDECIDED, configuration)
                && !requireNonNull(properties.get(property.word())).holds()) {
            return false;
        }
        return property == Allowance.NO_INVARIANT_DROPPED || enters(configuration);
    }

    private boolean isWaivedAnywhere(String rule) {
        return parsed.findingRules()
                .waivedIn()
                .containsKey(Allowance.named(rule).orElseThrow());
    }

    private boolean enters(String name) {
        ConfigurationVerdict configuration = configurations.get(name);
        return configuration != null && configuration.surelyEntered();
    }
}
