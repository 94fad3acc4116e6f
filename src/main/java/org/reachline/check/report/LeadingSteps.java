package org.reachline.check.report;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.InstancePaths;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.PlacesAndSteps;
import org.reachline.model.Transition;

/**
 * The steps of a counterexample that lead to its finding. They are those of the stations that the finding names, as far as they
 * move a token that it reads, or one that a later such step needs. That is an aid to reading and no proof: another station's step
 * may matter by its timing.
 *
 * @param numbers those of the steps, from 1. Switches and the last step are always among them.
 * @param folded how many of the other steps each station has a part in
 */
record LeadingSteps(Set<String> stations, BitSet numbers, Multiset<String> folded) {
    /** A shorter trace is read as it is, and a longer one is not worth a second playback. */
    private static final Range<Integer> LENGTHS = Range.closed(21, 20_000);

    /** Is empty if there is nothing to fold, or the finding names no station. */
    static Optional<LeadingSteps> of(Playback playback, Counterexample found) {
        if (!LENGTHS.contains(found.trace().size())) {
            return Optional.empty();
        }
        Model model = playback.model();
        List<Configuration> nets = new ArrayList<>();
        Playback.End end = playback.play(
                found, step -> nets.add(model.configurations().get(step.after().configuration())));
        if (end.fault() != null) {
            return Optional.empty();
        }
        Set<String> named = namedBy(found, playback, end).collect(Collectors.toCollection(LinkedHashSet::new));
        int depth = depthOfStations(nets.getLast().instances());
        Set<String> stations =
                named.stream().map(name -> stationOf(name, depth)).collect(Collectors.toCollection(LinkedHashSet::new));
        LeadingSteps steps = new LeadingSteps(stations, new BitSet(), LinkedHashMultiset.create());
        // Places and transitions of a module have different names, so one set holds both.
        Set<String> needed = new HashSet<>(named);
        for (int number = end.moves().size(); number > 0; number--) {
            Configuration net = nets.get(number - 1);
            if (end.moves().get(number - 1) instanceof Move.Fire step) {
                List<Transition> fired = Lists.transform(step.transitions(), net.transitions()::get);
                boolean isCause = number == end.moves().size()
                        || fired.stream()
                                .anyMatch(transition -> needed.contains(transition.name())
                                        || namesOf(transition.touchedPlaces(), net)
                                                .anyMatch(needed::contains));
                if (isCause) {
                    fired.forEach(transition -> namesOf(
                                    IntStream.concat(transition.touchedPlaces(), transition.testedPlaces()), net)
                            .forEach(needed::add));
                }
                List<String> actors = fired.stream()
                        .map(transition -> stationOf(transition.name(), depth))
                        .distinct()
                        .toList();
                if (number < end.moves().size() && (!isCause || Collections.disjoint(stations, actors))) {
                    steps.folded.addAll(actors);
                    continue;
                }
            }
            steps.numbers.set(number);
        }
        return stations.isEmpty() || depth == 0 || steps.folded.isEmpty() ? Optional.empty() : Optional.of(steps);
    }

    /** Returns, for example, "robot (40), oven[1] (12)". */
    String foldedInWords() {
        return Wording.some(Multisets.copyHighestCountFirst(folded).entrySet().stream()
                .map(station -> station.getElement() + " (" + Wording.number(station.getCount()) + ")")
                .toList());
    }

    /** Returns the places and transitions that are at fault. */
    private static Stream<String> namedBy(Counterexample found, Playback playback, Playback.End end) {
        Model model = playback.model();
        int last = end.state().configuration();
        Configuration net = model.configurations().get(last);
        if (found.endsInLostEvent()) {
            return playback.parsed().requiredEvents().stream()
                    .filter(event -> event.isLostBy(last, end.moves().getLast()))
                    .flatMap(event -> placesOf(Set.of(event.receiver()), net));
        }
        if (found.kind() == Counterexample.Kind.DEADLOCK || found.endsInStandstill()) {
            return placesOf(
                    Endings.suspectsAtDeadlock(model, end.state()).stream()
                            .filter(Suspect::cause)
                            .map(Suspect::module)
                            .collect(Collectors.toSet()),
                    net);
        }
        return Stream.concat(
                net.invariants().stream()
                        .filter(invariant -> invariant.name().equals(found.invariant()))
                        .flatMap(invariant -> PlacesAndSteps.of(invariant, net)),
                playback.parsed().properties().stream()
                        .filter(property -> found.concernsOwnProperty() && found.concerns(property))
                        .flatMap(property -> PlacesAndSteps.of(property.claim(), model, last)));
    }

    private static Stream<String> placesOf(Set<String> instances, Configuration net) {
        return InstancePaths.in(net)
                .filter(instance -> instances.contains(instance.path()))
                .flatMap(instance -> namesOf(instance.places().stream().mapToInt(Integer::intValue), net));
    }

    private static Stream<String> namesOf(IntStream places, Configuration net) {
        return places.mapToObj(place -> net.places().get(place).name());
    }

    /** Stations are the outermost instances that do not stand alone. A PNML net has none, which gives 0. */
    private static int depthOfStations(List<Instance> instances) {
        if (instances.size() != 1) {
            return 1;
        }
        Instance only = instances.getFirst();
        return only.path().isEmpty() ? 0 : only.children().isEmpty() ? 1 : 1 + depthOfStations(only.children());
    }

    private static String stationOf(String name, int depth) {
        return Splitter.on('.').splitToStream(name).limit(depth).collect(Collectors.joining("."));
    }
}
