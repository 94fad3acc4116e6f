package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.Finding;
import org.reachline.check.comparison.InheritanceGaps.Gap;
import org.reachline.check.comparison.Obligation.Kind;
import org.reachline.model.ClockUnit;
import org.reachline.model.language.Edits;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.text.Assumption;
import org.reachline.model.language.text.ModuleDemands;
import org.reachline.model.language.text.WrittenBounds;

/**
 * Finds each of the old model's {@link Obligations} that the revision no longer asks, or asks more loosely. The revision may then have
 * no new finding only because nothing looks for it.
 */
final class Weakenings {
    private final CheckedModel old;
    private final CheckedModel revised;
    private final Set<String> edited;
    private final NewAssumptions assumptions;
    private final List<Loss> losses = new ArrayList<>();

    private final Set<Finding> unasked = new HashSet<>();

    /** @param sameModel whether {@link SameModel} has paired all obligations of the configurations, whatever their names */
    Weakenings(CheckedModel old, CheckedModel revised, Edits edits, boolean sameModel) {
        this.old = old;
        this.revised = revised;
        assumptions = new NewAssumptions(old.outline(), revised.outline());
        ModuleDemands modules = old.text.demands();
        // In another unit the same numbers are other times.
        edited = hasOtherUnit() ? modules.names() : Set.copyOf(edits.modules());
        if (!sameModel) {
            compareConfigurations();
            compareGaps();
            ControllerLimits limits = new ControllerLimits(old, revised);
            losses.addAll(limits.losses());
            unasked.addAll(limits.unasked());
        }
        Set<String> touched = modules.withUsers(edited);
        if (!touched.isEmpty() && !(sameModel && modules.areRenamedIn(revised.text.demands()))) {
            Set<String> used = old.usedModules();
            touched.stream().filter(modules::has).forEach(module -> compareModule(module, used.contains(module)));
        }
    }

    private boolean hasOtherUnit() {
        ClockUnit before = old.model().unit();
        ClockUnit after = revised.model().unit();
        return before != null && after != null && !before.equals(after);
    }

    private void compareConfigurations() {
        Set<String> wereEntered = old.perhapsEntered();
        Set<String> areEntered = revised.perhapsEntered();
        // Of a configuration that is no longer entered there is no more to tell.
        Set<String> told = Sets.difference(Sets.intersection(old.names(), wereEntered), areEntered)
                .immutableCopy();
        String statement =
                old.knowsWhatIsEntered() ? "nothing is checked any more" : "nothing is checked, unlike perhaps before,";
        told.forEach(name -> losses.add(new Loss(statement, name, name, null)));
        if (revised.isJudged()) {
            Sets.difference(Sets.intersection(areEntered, wereEntered), revised.surelyEntered())
                    .forEach(name ->
                            losses.add(new Loss("it is undecided whether anything is checked", name, name, null)));
        }
        compare(old.obligations().all(), revised.obligations(), told);
        // The old model's rules also bind the configurations that it did not have.
        for (String name : revised.names()) {
            compare(
                    Obligations.builtIn(old.parsed.findingRules(), name)
                            .filter(rule ->
                                    rule.kind() == Kind.DENIED || !assumptions.comesWithItsMode(rule.name(), name))
                            .toList(),
                    new ObligationSet(Obligations.builtIn(revised.parsed.findingRules(), name)),
                    told);
        }
        assumptions.losses().forEach(losses::add);
    }

    private void compare(List<Obligation> before, ObligationSet after, Set<String> told) {
        List<Obligation> lost =
                before.stream().filter(one -> !after.covers(one, one.where())).toList();
        lost.stream().flatMap(one -> Stream.ofNullable(one.finding())).forEach(unasked::add);
        // A property that says something else, or is gone, has lost all that belongs to it.
        Set<Finding> rewritten = lost.stream()
                .filter(one -> one.kind() == Kind.PROPERTY
                        && after.withMeaningOf(one, one.where()).isEmpty())
                .flatMap(one -> Stream.ofNullable(one.finding()))
                .collect(Collectors.toSet());
        lost.stream()
                .filter(one -> !told.contains(one.where())
                        && (one.kind() == Kind.PROPERTY || !rewritten.contains(one.finding())))
                .forEach(one -> losses.add(after.lossOf(one, one.where())));
    }

    /** Holds a configuration to its base's invariants, and to whatever else its base has from the old model. */
    private void compareGaps() {
        Set<String> wereEntered = old.surelyEntered();
        Set<List<Object>> oldGaps = InheritanceGaps.in(old, wereEntered).stream()
                .map(Weakenings::identity)
                .collect(Collectors.toSet());
        Set<HashCode> oldMeanings = oldMeanings();
        Set<List<?>> lackedProperties = new HashSet<>();
        for (Gap gap :
                InheritanceGaps.in(revised, revised.isJudged() ? revised.perhapsEntered() : revised.surelyEntered())) {
            Obligation lacked = gap.lacked();
            boolean binds = lacked.kind() == Kind.INVARIANT || oldMeanings.contains(lacked.meaning());
            boolean isHeldToItsOwn = wereEntered.contains(gap.where())
                    && !old.obligations().withMeaningOf(lacked, gap.where()).isEmpty();
            List<?> site = Arrays.asList(lacked.finding(), gap.where());
            if (binds
                    && !isHeldToItsOwn
                    && !oldGaps.contains(identity(gap))
                    && (lacked.kind() == Kind.INVARIANT || !assumptions.comesWithItsMode(lacked.name(), gap.where()))
                    && (lacked.kind() == Kind.PROPERTY || !lackedProperties.contains(site))) {
                if (lacked.kind() == Kind.PROPERTY) {
                    lackedProperties.add(site);
                }
                losses.add(revised.obligations().lossOf(lacked, gap.where()));
            }
        }
    }

    private Set<HashCode> oldMeanings() {
        return old.obligations().all().stream().map(Obligation::meaning).collect(Collectors.toSet());
    }

    private static List<Object> identity(Gap gap) {
        return List.of(gap.lacked().kind(), gap.lacked().meaning(), gap.where());
    }

    /** What a module demands is all that a new instance is held to. The {@link LiveSteps} of a used one are compared there. */
    private void compareModule(String module, boolean used) {
        String where = Loss.MODULE + module;
        String successor = revised.text.demands().successorOf(module, old.text.demands());
        try {
            compare(
                    demands(old, module, used, where).toList(),
                    new ObligationSet(demands(revised, successor, used, where)),
                    Set.of());
        } catch (ModelException _) {
            losses.add(new Loss("there is too much to compare", module, where));
        }
        Set<String> assumed = Set.copyOf(old.text.demands().assumptions(module));
        revised.text.demands().assumptions(successor).stream()
                .filter(line -> !used && !assumed.contains(line))
                .forEach(line -> losses.add(new Loss(line + " is new", new Assumption(line, null).path(), where)));
    }

    private Stream<Obligation> demands(CheckedModel side, String module, boolean used, String where) {
        long scale = hasOtherUnit() ? requireNonNull(side.model().unit()).micros() : 1;
        return side.text.demands().of(module, edited, !used, scale).stream()
                .map(demand -> new Obligation(
                        kindOf(demand),
                        demand.name(),
                        demand.meaning(),
                        new Written(demand.bounds()),
                        where,
                        List.of(),
                        null));
    }

    private static Kind kindOf(ModuleDemands.Demand demand) {
        return switch (demand.kind()) {
            case INVARIANT -> Kind.INVARIANT;
            case PROPERTY -> Kind.PROPERTY;
            case REQUIRED_EVENT -> Kind.REQUIRED_EVENT;
        };
    }

    private record Written(WrittenBounds bounds) implements Obligation.Extent {
        @Override
        public boolean covers(Obligation.Extent other) {
            return other instanceof Written(WrittenBounds before) && bounds.areWithin(before);
        }
    }

    /** Returns the failures of the old model's invariants and properties that the revision does not ask about. */
    Set<Finding> unasked() {
        return unasked;
    }

    List<Loss> losses() {
        return losses;
    }
}
