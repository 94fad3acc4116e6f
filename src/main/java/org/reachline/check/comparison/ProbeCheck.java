package org.reachline.check.comparison;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.Transition;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.platform.memory.JobBudget;
import org.reachline.semantics.warning.Warning;

/** A further check of a model's graph. It tells which {@link ClaimProbe}s hold, and what fires in each configuration. Immutable. */
final class ProbeCheck {
    private static final Location NOWHERE = new Location("probe", 1, 1);
    private static final FindingRules ONLY_NEVER_FIRES = new FindingRules(
            Sets.immutableEnumSet(EnumSet.complementOf(EnumSet.of(Allowance.NEVER_FIRES, Allowance.DEADLOCK))),
            ImmutableSetMultimap.of(),
            Set.of());

    private final ParsedModel parsed;
    private final List<Configuration> nets;
    private final Map<ClaimProbe, String> names = new LinkedHashMap<>();

    ProbeCheck(ParsedModel parsed, Stream<ClaimProbe> probes) {
        this.parsed = parsed;
        nets = parsed.model().configurations();
        probes.forEach(probe -> names.putIfAbsent(probe, "comparison " + (names.size() + 1)));
    }

    ParsedModel model() {
        ListMultimap<Integer, Invariant> invariants = ArrayListMultimap.create();
        List<Property> properties = new ArrayList<>();
        names.forEach((probe, name) -> {
            switch (probe) {
                case ClaimProbe.OfStates(int where, Formula formula) ->
                    invariants.put(where, new Invariant(name, formula, NOWHERE));
                case ClaimProbe.OfPaths(int where, Claim claim) ->
                    properties.add(new Property(
                            name,
                            claim,
                            NOWHERE,
                            "",
                            claim.scope().isLocal() ? nets.get(where).name() : null));
            }
        });
        List<Configuration> probed = IntStream.range(0, nets.size())
                .mapToObj(index -> withOwnNames(nets.get(index), invariants.get(index)))
                .toList();
        Model model = parsed.model();
        return new ParsedModel(
                new Model(probed, model.switches(), model.rules(), model.initial()),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                parsed.bases(),
                parsed.guardHashes(),
                ONLY_NEVER_FIRES,
                properties,
                List.of(),
                List.of(),
                List.of());
    }

    /** With names that no other configuration shares, and one location, all that never fire here are subjects of one warning. */
    private static Configuration withOwnNames(Configuration net, List<Invariant> invariants) {
        List<Transition> transitions = net.transitions().stream()
                .map(one -> new Transition(
                        ownName(one, net),
                        one.takes(),
                        one.puts(),
                        one.guard(),
                        one.triggers(),
                        one.needsAllTriggers(),
                        one.anytime(),
                        NOWHERE))
                .toList();
        return new Configuration(net.name(), net.places(), transitions, invariants, net.instances(), net.location());
    }

    private static String ownName(Transition transition, Configuration net) {
        return transition.name() + " in " + net.name();
    }

    /** What the result of its {@link #model} says. */
    final class Evidence {
        private final Set<String> entered;
        private final Set<String> idle;
        private final Set<String> failed = new HashSet<>();
        private final Set<String> undecided = new HashSet<>();

        Evidence(Result.Complete result) {
            entered = result.entered();
            idle = result.warnings().stream()
                    .filter(warning -> warning.kind() == Warning.Kind.NEVER_FIRES)
                    .flatMap(warning -> warning.subjects().stream())
                    .flatMap(subject -> Stream.ofNullable(subject.name()))
                    .collect(Collectors.toSet());
            result.configurations().forEach(row -> failed.addAll(row.violated()));
            result.failedProperties().stream().map(PropertyResult::name).forEach(failed::add);
            result.undecided().forEach(open -> undecided.add(open.name()));
        }

        boolean fails(ClaimProbe probe) {
            return failed.contains(names.get(probe));
        }

        boolean holds(ClaimProbe probe) {
            return names.containsKey(probe) && !fails(probe) && !undecided.contains(names.get(probe));
        }

        /** Returns the transitions of some instances that fire in any of some configurations. */
        Set<String> fired(Set<String> instances, Set<Integer> configurations) {
            Set<String> fired = new HashSet<>();
            for (int index : configurations) {
                Configuration net = nets.get(index);
                JobBudget.spend(net.transitions().size());
                net.transitions().stream()
                        .filter(one -> entered.contains(net.name())
                                && instances.contains(Wiring.ownerOf(one.name()))
                                && !idle.contains(ownName(one, net)))
                        .forEach(one -> fired.add(one.name()));
            }
            return fired;
        }
    }
}
