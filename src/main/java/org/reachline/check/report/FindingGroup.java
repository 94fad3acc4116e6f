package org.reachline.check.report;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.model.Configuration;
import org.reachline.model.Invariant;
import org.reachline.model.Model;

/**
 * Counterexamples of which one trace tells enough.
 *
 * @param samePath those that have the trace which is told
 * @param later those whose own traces pass through the first one's fault, and so may well come from it
 * @param elsewhere failures of the same requirements in other configurations
 */
record FindingGroup(List<Counterexample> samePath, List<Counterexample> later, List<Counterexample> elsewhere) {
    /** The steps that one report plays in all, to see which invariants its traces break on their way. */
    private static final int MOST_PLAYED_STEPS = 20_000;

    /** Returns up to so many groups, the shortest first. Further configurations are grouped only if not all paths could be told. */
    static List<FindingGroup> of(List<Counterexample> counterexamples, int most, Supplier<Playback> playback) {
        Collection<List<Counterexample>> paths = counterexamples.stream()
                .sorted(Counterexample.shortestFirst())
                .collect(Collectors.groupingBy(
                        one -> one.traceLeftOut() == null ? one.trace() : one, LinkedHashMap::new, Collectors.toList()))
                .values();
        List<FindingGroup> groups = new ArrayList<>();
        Map<String, FindingGroup> byRule = new HashMap<>();
        int playable = MOST_PLAYED_STEPS;
        for (List<Counterexample> alike : paths) {
            Counterexample first = alike.getFirst();
            if (paths.size() > most && alike.stream().allMatch(one -> byRule.containsKey(ruleOf(one)))) {
                alike.forEach(
                        one -> requireNonNull(byRule.get(ruleOf(one))).elsewhere.add(one));
                continue;
            }
            boolean plays = first.trace().size() <= playable
                    && groups.stream()
                            .anyMatch(group -> group.samePath.stream().anyMatch(one -> one.invariant() != null));
            playable -= plays ? first.trace().size() : 0;
            Set<String> broken = plays ? invariantsBrokenBy(first, playback) : Set.of();
            FindingGroup home = groups.stream()
                    .filter(group -> group.mayExplain(alike) && group.liesOn(first.trace(), broken))
                    .findFirst()
                    .orElse(null);
            if (home != null) {
                home.later.addAll(alike);
            } else if (groups.size() < most) {
                home = new FindingGroup(alike, new ArrayList<>(), new ArrayList<>());
                groups.add(home);
            } else {
                continue;
            }
            for (Counterexample one : alike) {
                byRule.putIfAbsent(ruleOf(one), home);
            }
        }
        return groups;
    }

    Counterexample first() {
        return samePath.getFirst();
    }

    int size() {
        return samePath.size() + later.size() + elsewhere.size();
    }

    /** Returns the lines that name those findings which have other traces. */
    List<String> others() {
        List<String> lines = new ArrayList<>();
        if (!later.isEmpty()) {
            lines.add("These come after this fault in their own traces, so mend it first: "
                    + Wording.some(later.stream()
                            .map(one -> Finding.of(one).rule())
                            .distinct()
                            .toList()));
        }
        if (!elsewhere.isEmpty()) {
            lines.add("These also fail in: "
                    + Wording.some(elsewhere.stream()
                            .flatMap(one -> Stream.ofNullable(one.site()))
                            .distinct()
                            .toList()));
        }
        return lines;
    }

    /** A property fails because of a deadlock or a broken invariant that lies ahead, and not the other way round. */
    private boolean mayExplain(List<Counterexample> others) {
        return !samePath.stream().allMatch(Counterexample::concernsClaim)
                || others.stream().allMatch(Counterexample::concernsClaim);
    }

    /** Whether another trace begins with this one's, breaks one of its invariants, or has the step that loses its event. */
    private boolean liesOn(List<Counterexample.Entry> other, Set<String> broken) {
        List<Counterexample.Entry> own = first().trace();
        return !own.isEmpty()
                && ((other.size() > own.size() && other.subList(0, own.size()).equals(own))
                        || samePath.stream()
                                .anyMatch(one -> one.endsInLostEvent()
                                        ? other.stream()
                                                .limit(Math.max(0, other.size() - 1))
                                                .anyMatch(entry -> entry.names()
                                                        .equals(own.getLast().names()))
                                        : one.invariant() != null && broken.contains(one.invariant())));
    }

    /** Returns the names of the invariants that are false in a state before a trace's last. */
    private static Set<String> invariantsBrokenBy(Counterexample found, Supplier<Playback> playback) {
        Set<String> broken = new HashSet<>();
        try {
            Model model = playback.get().model();
            var _ = playback.get().play(found, step -> {
                Configuration net = model.configurations().get(step.after().configuration());
                for (Invariant invariant : net.invariants()) {
                    if (step.number() < found.trace().size()
                            && !invariant.formula().holds(step.after().marking())) {
                        broken.add(invariant.name());
                    }
                }
            });
        } catch (UntoldStepsException _) {
            // Without the model, only the traces themselves are compared.
        }
        return broken;
    }

    private static String ruleOf(Counterexample found) {
        return found.kind() + " " + Finding.of(found).rule();
    }
}
