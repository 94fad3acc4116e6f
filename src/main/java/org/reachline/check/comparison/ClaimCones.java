package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;
import static org.reachline.check.comparison.NetDigests.digest;
import static org.reachline.check.comparison.NetDigests.inAnyOrder;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.comparison.Influences.Node;
import org.reachline.check.comparison.Wiring.Part;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.language.text.Assumption;
import org.reachline.semantics.warning.PropertyPlaces;

/**
 * Finds all the {@link Influences} on a claim about paths. It sees what is wired to what it reads, the time that passes and the
 * switches that it follows, wherever those take it. Claims that see the same share a cone. Not thread-safe.
 */
final class ClaimCones {
    private final CheckedModel side;
    private final Influences influences;
    private final Map<Seat, Cone> bySeat = new HashMap<>();
    private final Map<Seen, Cone> bySeen = new HashMap<>();
    private final IdentityHashMap<Switch, Kept> kept = new IdentityHashMap<>();
    private final Map<Integer, Map<Part, HashCode>> lines = new HashMap<>();

    /**
     * @param parts those that have an instance in the cone, by configuration
     * @param digest leaves out the deadlines of fair transitions
     */
    record Cone(SetMultimap<Integer, Part> parts, HashCode digest, HashCode exactDigest) {}

    private record Seat(String property, boolean isLocal, int configuration) {
        Seat(Property property, int configuration) {
            this(property.name(), property.configuration() != null, configuration);
        }
    }

    /** @param isClosed whether it is already shown that nothing else has an influence */
    private record Seen(Map<Integer, Set<Part>> parts, Set<Node> switches, boolean isClosed) {}

    /** The parts at either end of which a switch keeps something, and those that it keeps whole, with their clocks. */
    private record Kept(Set<Part> touched, Set<Part> whole) {}

    ClaimCones(CheckedModel side) {
        this.side = side;
        influences = new Influences(side, index -> assumed(index).withoutFairDeadlines());
    }

    Wiring wiring(int configuration) {
        return influences.wiring(configuration);
    }

    Cone of(Property property, int start) {
        if (!bySeat.containsKey(new Seat(property, start))) {
            Set<Integer> alike = indistinguishableFrom(property, start);
            alike.forEach(index -> remember(property, Set.of(index), Stream.of(), true));
            if (alike.isEmpty()) {
                Predicate<Switch> followed = new ModeReadings(side, property.claim())::follows;
                Set<Integer> region = side.joinedTo(start, followed);
                remember(
                        property,
                        region,
                        region.stream().flatMap(side::switchesFrom).filter(followed),
                        false);
            }
        }
        return requireNonNull(bySeat.get(new Seat(property, start)));
    }

    private void remember(Property property, Set<Integer> region, Stream<Switch> switches, boolean isClosed) {
        Seen seen = new Seen(
                region.stream().collect(Collectors.toMap(index -> index, index -> watched(property, index))),
                influences.nodes(switches).collect(Collectors.toSet()),
                isClosed);
        Cone cone = bySeen.computeIfAbsent(seen, this::coneOf);
        region.forEach(index -> bySeat.put(new Seat(property, index), cone));
    }

    private Cone coneOf(Seen seen) {
        Stream.Builder<Node> effects = Stream.builder();
        seen.switches.forEach(effects);
        seen.parts.forEach((index, parts) -> {
            effects.add(new Influences.Time(index));
            parts.forEach(part -> Influences.sites(index, part.instances).forEach(effects));
        });
        Set<Node> nodes =
                seen.isClosed ? effects.build().collect(Collectors.toSet()) : influences.cone(effects.build());
        SetMultimap<Integer, Part> parts = HashMultimap.create();
        for (Node node : nodes) {
            if (node instanceof Influences.Site(int index, String instance)) {
                parts.put(index, wiring(index).partOf(instance));
            }
        }
        return new Cone(parts, influences.digestOf(nodes), side.influences().digestOf(nodes));
    }

    /** Any step at all can be the next one, or keep a state from being a deadlock. */
    private Set<Part> watched(Property property, int configuration) {
        Wiring wiring = wiring(configuration);
        boolean seesEveryStep = new ModeReadings(side, property.claim())
                .formulas()
                .flatMap(StateFormula::parts)
                .anyMatch(one -> one instanceof StateFormula.Deadlock || one instanceof StateFormula.ExistsNext);
        return seesEveryStep
                ? wiring.instances().stream().map(wiring::partOf).collect(Collectors.toSet())
                : wiring.partsAlong(new PropertyPlaces(side.model(), property).in(configuration));
    }

    /**
     * Returns the configurations through which all that a claim watches runs as if there were no switches, or none if it does not. No
     * switch may stop its time, and each that matters must take the whole of it to where the nets, the claim and the lines are the same.
     */
    private Set<Integer> indistinguishableFrom(Property property, int start) {
        ModeReadings readings = new ModeReadings(side, property.claim());
        Predicate<Switch> matters = change -> Stream.of(change.source(), change.target())
                        .flatMap(end -> watched(property, end).stream())
                        .anyMatch(keptBy(change).touched::contains)
                || readings.follows(change);
        Predicate<Switch> goesUnnoticed = change ->
                !readings.seesEverySwitch() && keptBy(change).whole.containsAll(watched(property, change.source()));
        List<HashCode> view = viewOf(property, start);
        Set<Integer> joined = side.joinedTo(start, matters);
        boolean areAlike = joined.stream()
                .allMatch(index -> property.claim().scope().covers(index)
                        && side.urgentFrom(index).findAny().isEmpty()
                        && side.switchesFrom(index).filter(matters).allMatch(goesUnnoticed)
                        && viewOf(property, index).equals(view));
        return areAlike ? joined : Set.of();
    }

    private List<HashCode> viewOf(Property property, int configuration) {
        Map<Part, HashCode> assumed = lines.computeIfAbsent(configuration, this::linesIn);
        HashCode parts = inAnyOrder(
                "parts",
                watched(property, configuration).stream().map(part -> assumed.getOrDefault(part, part.digest)));
        return Stream.concat(
                        Stream.of(parts),
                        new ModeReadings(side, property.claim()).formulas().map(side.digests(configuration)::of))
                .toList();
    }

    /** Gives each part that has lines a digest of them and of its nets, with all deadlines. */
    private Map<Part, HashCode> linesIn(int configuration) {
        Map<Part, HashCode> digests = new HashMap<>();
        for (Assumption line : assumed(configuration).lines.keySet()) {
            String owner = Wiring.ownerOf(line.path());
            digests.merge(
                    wiring(configuration).partOf(owner),
                    digest(line.line(), side.influences().wiring(configuration).partOf(owner).digest),
                    (one, other) -> Hashing.combineUnordered(List.of(one, other)));
        }
        return digests;
    }

    private Kept keptBy(Switch change) {
        return kept.computeIfAbsent(change, _ -> {
            Set<String> instances = influences.keptBy(change);
            Set<Part> touched = Stream.of(change.source(), change.target())
                    .flatMap(end -> instances.stream().map(wiring(end)::partOf))
                    .collect(Collectors.toSet());
            boolean keepsClocks = change.kept().stream().allMatch(Switch.KeptPlace::keepsClock);
            return new Kept(
                    touched,
                    touched.stream()
                            .filter(part -> keepsClocks && instances.containsAll(part.instances))
                            .collect(Collectors.toSet()));
        });
    }

    private AssumedNet assumed(int configuration) {
        return side.assumed(side.nets().get(configuration).name());
    }
}
