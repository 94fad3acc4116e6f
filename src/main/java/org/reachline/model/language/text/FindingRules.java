package org.reachline.model.language.text;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.DeclaredTransition;
import org.reachline.model.LeftOut;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Name;

/**
 * What a model's {@code allow} and {@code deny} lines say.
 *
 * @param waivedIn the names of the configurations in which each is waived alone
 * @param denied the kinds of warning that are findings
 * @param mayNeverFire the transitions that get no warning if they never fire
 * @param leftOut what {@code --only} has taken out of the check, or null. The other fields waive that already.
 */
public record FindingRules(
        Set<Allowance> waived,
        ImmutableSetMultimap<Allowance, String> waivedIn,
        Set<Allowance> denied,
        Set<DeclaredTransition> mayNeverFire,
        @Nullable LeftOut leftOut) {
    public FindingRules(
            Set<Allowance> waived,
            ImmutableSetMultimap<Allowance, String> waivedIn,
            Set<Allowance> denied,
            Set<DeclaredTransition> mayNeverFire) {
        this(waived, waivedIn, denied, mayNeverFire, null);
    }

    public static final FindingRules DEFAULT =
            new FindingRules(Set.of(), ImmutableSetMultimap.of(), Set.of(), Set.of());

    private static final String BUILT_IN = "built-in property or kind of warning";

    static FindingRules of(
            List<Declaration.Allow> allows,
            List<Declaration.Deny> denials,
            Set<DeclaredTransition> mayNeverFire,
            Namespace<Declaration.Configuration> configurations) {
        Set<Allowance> waived = EnumSet.noneOf(Allowance.class);
        ImmutableSetMultimap.Builder<Allowance, String> waivedIn = ImmutableSetMultimap.builder();
        for (Declaration.Allow allow : allows) {
            if (waivesProperty(allow)) {
                var _ = configurations.get(requireNonNull(allow.configuration()));
                continue;
            }
            if (allow.name().text().contains(".")) {
                throw allow.name()
                        .error("say where the property is waived: 'allow %s in CONFIGURATION'"
                                .formatted(allow.name().text()));
            }
            Allowance what = oneOf(EnumSet.allOf(Allowance.class), allow.name(), BUILT_IN);
            if (allow.configuration() != null && what == Allowance.NO_EFFECT) {
                throw allow.name().error(allow.name() + " is about the whole text; leave out 'in'");
            } else if (allow.configuration() != null) {
                waivedIn.put(
                        what, configurations.get(allow.configuration()).name().text());
            } else if (what == Allowance.DEADLOCK) {
                throw allow.name().error("say where the line is meant to end: 'allow deadlock in CONFIGURATION'");
            } else {
                waived.add(what);
            }
        }
        Set<Allowance> denied = EnumSet.noneOf(Allowance.class);
        for (Declaration.Deny deny : denials) {
            Allowance kind = oneOf(Allowance.WARNINGS, deny.name(), "kind of warning");
            if (waived.contains(kind)) {
                throw deny.name().error(deny.name() + " is both denied and allowed everywhere");
            }
            denied.add(kind);
        }
        return new FindingRules(
                Sets.immutableEnumSet(waived),
                waivedIn.build(),
                Sets.immutableEnumSet(denied),
                Set.copyOf(mayNeverFire));
    }

    /** Whether it can only mean a property of a module or configuration. */
    static boolean waivesProperty(Declaration.Allow allow) {
        return allow.configuration() != null
                && Allowance.named(allow.name().text()).isEmpty();
    }

    /** Returns the error for such a line whose configuration has only these properties. */
    static ModelException unknown(Declaration.Allow allow, Set<String> properties) {
        return allow.name()
                .unknown(
                        properties.isEmpty() ? BUILT_IN : "property of the configuration, " + BUILT_IN,
                        Stream.concat(
                                        properties.stream(),
                                        Stream.of(Allowance.values()).map(Allowance::word))
                                .toList());
    }

    /** Whether it is waived in the whole model. */
    public boolean allows(Allowance what) {
        return waived.contains(what);
    }

    public boolean allows(Allowance what, String configuration) {
        return allows(what) || waivedIn.containsEntry(what, configuration);
    }

    /** Whether the model itself allows a deadlock there. One that is only left out of the check excuses no standstill. */
    public boolean isPlannedEnd(String configuration) {
        return allows(Allowance.DEADLOCK, configuration)
                && (leftOut == null || !leftOut.deadlocks().contains(configuration));
    }

    /** Returns the name under which {@code --only} leaves out whether a property is vacuous. */
    public static String triggerOf(String property) {
        return Allowance.VACUOUS_PROPERTY.word() + " " + property;
    }

    public boolean judgesTriggerOf(String property) {
        return leftOut == null || !leftOut.requirements().contains(triggerOf(property));
    }

    public boolean allowsNeverFiring(DeclaredTransition transition) {
        return mayNeverFire.contains(transition);
    }

    /** Returns the same rules with a kind of warning denied, and allowed nowhere. */
    public FindingRules denying(Allowance kind) {
        return new FindingRules(
                Sets.immutableEnumSet(Sets.difference(waived, Set.of(kind))),
                ImmutableSetMultimap.copyOf(Multimaps.filterKeys(waivedIn, other -> other != kind)),
                Sets.immutableEnumSet(Sets.union(denied, Set.of(kind))),
                mayNeverFire,
                leftOut);
    }

    private static Allowance oneOf(Set<Allowance> choices, Name name, String kind) {
        return Allowance.named(name.text())
                .filter(choices::contains)
                .orElseThrow(() ->
                        name.unknown(kind, choices.stream().map(Allowance::word).toList()));
    }
}
