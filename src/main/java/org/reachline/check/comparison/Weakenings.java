package org.reachline.check.comparison;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.Finding;
import org.reachline.check.Result;
import org.reachline.check.comparison.InheritanceGaps.Gap;
import org.reachline.check.comparison.Obligation.Kind;
import org.reachline.check.comparison.UrgencyTrial.Doubt;
import org.reachline.check.comparison.UrgencyTrial.Subject;
import org.reachline.model.language.Edits;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.ModuleDemands;
import org.reachline.semantics.warning.Phrases;

/**
 * The first rule of a comparison: each of the old model's {@link Obligations} is shown to be still checked. Says in words where
 * that fails, since the revision may then have no new finding only because nothing looks for it.
 */
final class Weakenings {
    private static final int MOST_LINES = 40;

    private final CheckedModel old;
    private final CheckedModel revised;
    private final Set<String> edited;
    private final Set<Subject> cleared;
    private final Map<Subject, Doubt> doubts = new LinkedHashMap<>();

    /** The places of each statement. */
    private final SetMultimap<String, String> statements = LinkedHashMultimap.create();

    /** With the first kind of obligation that each has lost. */
    private final Map<Finding, Kind> unasked = new HashMap<>();

    /** @param sameModel whether {@link SameModel} has paired all obligations of the configurations, whatever their names */
    Weakenings(CheckedModel old, CheckedModel revised, Edits edits, boolean sameModel, UrgencyTrial.Outcome tried) {
        cleared = tried.cleared();
        tried.remarks().forEach(remark -> statements.put(remark, Obligation.EVERYWHERE));
        this.old = old;
        this.revised = revised;
        edited = Set.copyOf(edits.modules());
        if (!sameModel) {
            compareConfigurations();
            if (!compareGaps()) {
                doubtNewSites();
            }
            doubtNewCycles();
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
        statements.putAll(
                old.isComplete() ? "nothing is checked any more" : "nothing is checked, unlike perhaps before,",
                old.names().stream()
                        .filter(name -> wereEntered.contains(name) && !areEntered.contains(name))
                        .toList());
        // Of a configuration that is no longer entered there is no more to tell.
        Set<String> told = Set.copyOf(statements.values());
        compare(old.obligations().all(), revised.obligations(), told);
        // The old model's rules also bind the configurations that it did not have.
        for (String name : revised.names()) {
            compare(
                    Obligations.builtIn(old.parsed.findingRules(), name).toList(),
                    new ObligationSet(Obligations.builtIn(revised.parsed.findingRules(), name)),
                    told);
            if (old.has(name)
                    && revised.urgentFrom(revised.indexOf(name)).findAny().isPresent()) {
                compare(
                        Obligations.jamWatches(old, name).toList(),
                        new ObligationSet(Obligations.jamWatches(revised, name)),
                        told);
            }
        }
        new NewAssumptions(old, revised).forEach(statements::put);
    }

    private void compare(List<Obligation> before, ObligationSet after, Set<String> told) {
        for (Obligation one : before) {
            if (!cleared.contains(new Subject(one)) && !after.covers(one, one.where())) {
                after.withMeaningOf(one, one.where()).stream()
                        .flatMap(own -> Escapes.doubt(one, own).stream())
                        .findFirst()
                        .ifPresent(doubt -> doubts.put(new Subject(one), doubt));
                Finding finding = one.finding();
                boolean isFirstLoss =
                        finding == null || unasked.computeIfAbsent(finding, _ -> one.kind()) == one.kind();
                if (isFirstLoss && !told.contains(one.where())) {
                    statements.put(after.lossOf(one, one.where()), one.where());
                }
            }
        }
    }

    /** Holds a configuration to its base's invariants, and to whatever else its base has from the old model. Tells whether any fails that. */
    private boolean compareGaps() {
        Set<String> wereEntered = old.surelyEntered();
        Set<List<Object>> oldGaps = InheritanceGaps.in(old, wereEntered).stream()
                .map(Weakenings::identity)
                .collect(Collectors.toSet());
        Set<HashCode> oldMeanings = oldMeanings();
        Map<List<?>, Kind> firstKinds = new HashMap<>();
        for (Gap gap : InheritanceGaps.in(revised, revised.surelyEntered())) {
            Obligation lacked = gap.lacked();
            boolean binds = lacked.kind() == Kind.INVARIANT || oldMeanings.contains(lacked.meaning());
            boolean isHeldToItsOwn = wereEntered.contains(gap.where())
                    && !old.obligations().withMeaningOf(lacked, gap.where()).isEmpty();
            if (binds
                    && !isHeldToItsOwn
                    && !oldGaps.contains(identity(gap))
                    && firstKinds.computeIfAbsent(Arrays.asList(lacked.finding(), gap.where()), _ -> lacked.kind())
                            == lacked.kind()) {
                statements.put(revised.obligations().lossOf(lacked, gap.where()), gap.where());
            }
        }
        return !firstKinds.isEmpty();
    }

    /** An old claim may come to a further configuration, whose urgent switches no old one has vouched for. */
    private void doubtNewSites() {
        Set<HashCode> oldMeanings = oldMeanings();
        Set<String> entered = revised.surelyEntered();
        Stream<Obligation> claims = revised.obligations().all().stream()
                .filter(one -> one.kind() == Kind.URGENCY && entered.contains(one.where()))
                .filter(one -> oldMeanings.contains(one.meaning())
                        && old.obligations().withMeaningOf(one, one.where()).isEmpty());
        Stream<Obligation> rules = revised.names().stream()
                .filter(name -> entered.contains(name) && !old.has(name))
                .flatMap(name -> Obligations.jamWatches(revised, name));
        Stream.concat(claims, rules).forEach(one -> Escapes.doubt(one).ifPresent(doubt -> doubt(one, doubt)));
    }

    /** Only an urgent switch may keep a new loop that takes no time from locking time. */
    private void doubtNewCycles() {
        for (String name : revised.names()) {
            if (revised.mayCycleInNoTime(name)
                    && !old.mayCycleInNoTime(name)
                    && !revised.parsed.findingRules().allows(Allowance.NO_TIME_LOCK, name)
                    && revised.urgentFrom(revised.indexOf(name)).findAny().isPresent()) {
                doubt(Obligations.timeLockWatch(name), new Doubt(Allowance.NO_TIME_LOCK.word(), false));
            }
        }
    }

    private void doubt(Obligation one, Doubt doubt) {
        if (!cleared.contains(new Subject(one))) {
            doubts.put(new Subject(one), doubt);
            statements.put(one.loss(true), one.where());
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
        String where = "module " + module;
        try {
            compare(demands(old, module, used).toList(), new ObligationSet(demands(revised, module, used)), Set.of());
        } catch (ModelException _) {
            statements.put("there is too much to compare", where);
        }
        Set<String> assumed = Set.copyOf(old.text.demands().assumptions(module));
        revised.text.demands().assumptions(module).stream()
                .filter(line -> !used && !assumed.contains(line))
                .forEach(line -> statements.put(line + " is new", where));
    }

    private Stream<Obligation> demands(CheckedModel side, String module, boolean used) {
        return side.text.demands().of(module, edited, !used).stream()
                .map(demand -> new Obligation(Kind.OF_MODULE, demand.title(), demand.meaning(), "module " + module));
    }

    /** Returns the failures of the old model's invariants and properties that the revision does not ask about. */
    Set<Finding> unasked() {
        return unasked.keySet();
    }

    /** Returns the trial of those losses that a further check may disprove. */
    Optional<UrgencyTrial> trial(Sources sources) {
        return revised.result instanceof Result.Complete own && !doubts.isEmpty()
                ? Optional.of(new UrgencyTrial(sources, own, doubts))
                : Optional.empty();
    }

    List<String> lines() {
        Stream<String> first = statements.asMap().entrySet().stream()
                .limit(MOST_LINES)
                .map(entry -> entry.getKey()
                        + (entry.getValue().contains(Obligation.EVERYWHERE)
                                ? ""
                                : " in " + Phrases.list(entry.getValue(), "and")));
        int rest = statements.keySet().size() - MOST_LINES;
        return Stream.concat(first, rest > 0 ? Stream.of("and " + rest + " more") : Stream.empty())
                .toList();
    }
}
