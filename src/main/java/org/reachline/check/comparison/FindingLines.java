package org.reachline.check.comparison;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.job.KeepGroups;
import org.reachline.decide.KeepLoss;
import org.reachline.model.Configuration;
import org.reachline.model.Switch;
import org.reachline.model.language.text.Allowance;

/**
 * The second rule of a comparison: a finding is known only if its line is unchanged. Its line is all of a model that
 * can cause it, which is mostly the {@code keep} group of its configuration. Equal lines have the same paths into the
 * finding, so the revision has no further cause of it. A line includes its switches, the ways into it and the rules of
 * firing and timing. An instance holds the lines of one model. Not thread-safe.
 */
final class FindingLines {
    private final CheckedModel side;
    private final KeepGroups groups;
    private final Set<String> entered;

    /** The switches into each group from others. */
    private final ListMultimap<Integer, Switch> entrances = ArrayListMultimap.create();

    private final Supplier<ListMultimap<String, Integer>> netsByTransition = Suppliers.memoize(this::indexTransitions);

    private FindingLines(CheckedModel side) {
        this.side = side;
        entered = side.surelyEntered();
        groups = new KeepGroups(side.model(), false);
        for (Switch change : side.model().switches()) {
            if (groups.of(change.source()) != groups.of(change.target())) {
                entrances.put(groups.of(change.target()), change);
            }
        }
    }

    /** Returns those of the findings of both models whose line differs. */
    static Set<Finding> changed(Set<Finding> shared, CheckedModel old, CheckedModel revised) {
        FindingLines before = new FindingLines(old);
        FindingLines after = new FindingLines(revised);
        boolean entryIsKnown = old.knowsWhatIsEntered() && revised.knowsWhatIsEntered();
        Set<Finding> changed = new HashSet<>();
        Multimaps.index(shared, finding -> List.of(before.lineOf(finding), after.lineOf(finding)))
                .asMap()
                .forEach((lines, findings) -> {
                    if (!before.form(lines.getFirst(), findings, entryIsKnown)
                            .isLike(after.form(lines.getLast(), findings, entryIsKnown))) {
                        changed.addAll(findings);
                    }
                });
        return changed;
    }

    /** Returns groups. Which of several entries of a group are taken is decided in those that lead to it. */
    private Set<Integer> lineOf(Finding finding) {
        Set<Integer> starts = originsOf(finding).map(groups::of).collect(Collectors.toSet());
        return ImmutableSet.copyOf(
                Traverser.forGraph(this::groupsThatChooseEntry).breadthFirst(starts));
    }

    private Stream<Integer> originsOf(Finding finding) {
        Allowance builtIn = builtIn(finding);
        List<Integer> sites = sitesOf(finding);
        if (sites.isEmpty()
                || builtIn == Allowance.FAIR_PATH_EXISTS
                || (builtIn == Allowance.NO_STANDSTILL && waivesAnEnd())) {
            return IntStream.range(0, side.nets().size()).boxed();
        }
        if (builtIn == Allowance.EVERY_TARGET_ENTERED) {
            return Stream.concat(
                    sites.stream(),
                    entrances.get(groups.of(sites.getFirst())).stream().map(Switch::source));
        }
        return sites.stream();
    }

    /**
     * A standstill has a further cause if a switch now leads to a line that cannot move. That is a finding of that line,
     * unless it is waived.
     */
    private boolean waivesAnEnd() {
        Set<Allowance> waived = side.parsed.findingRules().waivedIn().keySet();
        return waived.contains(Allowance.DEADLOCK) || waived.contains(Allowance.NO_STANDSTILL);
    }

    private List<Integer> groupsThatChooseEntry(int group) {
        List<Switch> ways = entrances.get(group);
        long entries = Stream.concat(
                        ways.stream().map(Switch::target),
                        Stream.of(side.model().initial()).filter(initial -> groups.of(initial) == group))
                .distinct()
                .count();
        return entries > 1 ? ways.stream().map(way -> groups.of(way.source())).toList() : List.of();
    }

    /** Returns the finding's configuration, or those with the transition that it says never fires. */
    private List<Integer> sitesOf(Finding finding) {
        if (finding.configuration() != null) {
            return List.of(side.indexOf(finding.configuration()));
        }
        return finding.subject() == null ? List.of() : netsByTransition.get().get(finding.subject());
    }

    private NamelessForm form(Set<Integer> line, Collection<Finding> findings, boolean entryIsKnown) {
        List<Integer> configurations = IntStream.range(0, side.nets().size())
                .filter(index -> line.contains(groups.of(index)))
                .boxed()
                .toList();
        NamelessForm form = new NamelessForm(side.model(), configurations);
        if (entryIsKnown || line.size() > 1) {
            // Whether a group is entered at all is decided outside the line. A lone one with a counterexample is.
            entered.forEach(name -> form.label(side.indexOf(name), "entered"));
        }
        line.stream()
                .flatMap(group -> entrances.get(group).stream())
                .filter(way -> !line.contains(groups.of(way.source())))
                .filter(way -> !entryIsKnown
                        || entered.contains(side.nets().get(way.source()).name()))
                .forEach(way -> form.label(way.target(), describe(way)));
        for (Finding finding : findings) {
            sitesOf(finding).forEach(site -> describe(finding, site, form));
            side.parsed.properties().stream()
                    .filter(property -> finding.kind() == Counterexample.Kind.PROPERTY
                            && property.name().equals(finding.rule())
                            && (property.configuration() == null
                                    || property.configuration().equals(finding.configuration())))
                    .forEach(form::add);
        }
        return form;
    }

    /** Its source is not in the line, so a way in is told by names. */
    private String describe(Switch way) {
        return (way.urgent() ? "urgent from " : "from ")
                + side.nets().get(way.source()).name() + " when "
                + side.guardOf(way);
    }

    /** Labels a configuration with a finding, and with what is broken there. */
    private void describe(Finding finding, int site, NamelessForm form) {
        Configuration net = side.nets().get(site);
        form.label(site, finding.name());
        if (finding.kind() == Counterexample.Kind.INVARIANT) {
            net.invariants().stream()
                    .filter(invariant -> invariant.name().equals(finding.rule()))
                    .forEach(invariant -> form.label(site, finding.name(), invariant.formula()));
        } else if (builtIn(finding) == Allowance.KEEP_ALL_LOSES_NOTHING) {
            KeepLoss.in(side.model()).stream()
                    .filter(loss -> loss.change().source() == site)
                    .forEach(loss -> form.label(site, finding.name(), loss.harmless()));
        } else if (builtIn(finding) == Allowance.NO_EVENT_LOST) {
            side.parsed.requiredEvents().stream()
                    .filter(event -> event.configuration() == site)
                    .forEach(form::add);
        } else if (builtIn(finding) == Allowance.NO_INVARIANT_DROPPED) {
            side.parsed.droppedInvariants().stream()
                    .filter(dropped -> dropped.configuration().equals(net.name()))
                    .forEach(dropped -> form.label(site, "drops " + dropped.invariant()));
        }
    }

    private static @Nullable Allowance builtIn(Finding finding) {
        return finding.kind() == Counterexample.Kind.PROPERTY
                ? Allowance.named(finding.rule()).orElse(null)
                : null;
    }

    private ListMultimap<String, Integer> indexTransitions() {
        ListMultimap<String, Integer> nets = ArrayListMultimap.create();
        for (Configuration net : side.nets()) {
            net.transitions().forEach(transition -> nets.put(transition.name(), side.indexOf(net.name())));
        }
        return nets;
    }
}
