package org.reachline.check.comparison;

import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.Finding;
import org.reachline.check.comparison.InheritanceGaps.Gap;
import org.reachline.check.comparison.Obligation.Kind;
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
    private final List<Loss> losses = new ArrayList<>();

    /** With the first kind of obligation that each has lost. */
    private final Map<Finding, Kind> unasked = new HashMap<>();

    /** @param sameModel whether {@link SameModel} has paired all obligations of the configurations, whatever their names */
    Weakenings(CheckedModel old, CheckedModel revised, Edits edits, boolean sameModel) {
        this.old = old;
        this.revised = revised;
        edited = Set.copyOf(edits.modules());
        if (!sameModel) {
            compareConfigurations();
            compareGaps();
        }
        ModuleDemands modules = old.text.demands();
        Set<String> touched = modules.withUsers(edited);
        if (!touched.isEmpty() && !(sameModel && modules.areRenamedIn(revised.text.demands()))) {
            Set<String> used = old.usedModules();
            touched.stream().filter(modules::has).forEach(module -> compareModule(module, used.contains(module)));
        }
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
                    Obligations.builtIn(old.parsed.findingRules(), name).toList(),
                    new ObligationSet(Obligations.builtIn(revised.parsed.findingRules(), name)),
                    told);
        }
        new NewAssumptions(old, revised).losses().forEach(losses::add);
    }

    private void compare(List<Obligation> before, ObligationSet after, Set<String> told) {
        for (Obligation one : before) {
            if (!after.covers(one, one.where())) {
                Finding finding = one.finding();
                boolean isFirstLoss =
                        finding == null || unasked.computeIfAbsent(finding, _ -> one.kind()) == one.kind();
                if (isFirstLoss && !told.contains(one.where())) {
                    losses.add(after.lossOf(one, one.where()));
                }
            }
        }
    }

    /** Holds a configuration to its base's invariants, and to whatever else its base has from the old model. */
    private void compareGaps() {
        Set<String> wereEntered = old.surelyEntered();
        Set<List<Object>> oldGaps = InheritanceGaps.in(old, wereEntered).stream()
                .map(Weakenings::identity)
                .collect(Collectors.toSet());
        Set<HashCode> oldMeanings = oldMeanings();
        Map<List<?>, Kind> firstKinds = new HashMap<>();
        for (Gap gap :
                InheritanceGaps.in(revised, revised.isJudged() ? revised.perhapsEntered() : revised.surelyEntered())) {
            Obligation lacked = gap.lacked();
            boolean binds = lacked.kind() == Kind.INVARIANT || oldMeanings.contains(lacked.meaning());
            boolean isHeldToItsOwn = wereEntered.contains(gap.where())
                    && !old.obligations().withMeaningOf(lacked, gap.where()).isEmpty();
            if (binds
                    && !isHeldToItsOwn
                    && !oldGaps.contains(identity(gap))
                    && firstKinds.computeIfAbsent(Arrays.asList(lacked.finding(), gap.where()), _ -> lacked.kind())
                            == lacked.kind()) {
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
        return side.text.demands().of(module, edited, !used).stream()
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
        return unasked.keySet();
    }

    List<Loss> losses() {
        return losses;
    }
}
