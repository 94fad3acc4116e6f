package org.reachline.check.comparison;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashCode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.comparison.Influences.Node;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.Assumption;
import org.reachline.property.WaitCarrying;
import org.reachline.semantics.warning.PropertyPlaces;

/**
 * Finds the claims that a {@code fair} or {@code rare} line bears on, and all that can influence those. Not thread-safe.
 *
 * <p>A line bears on a claim if anything that is wired to its instance is in the claim's cone of {@link Influences}. Unless the lines
 * of its configuration {@link AssumedNet#onlyChoose}, they may also forbid a path to stay there or to come back, and so reach whole
 * configurations.
 */
final class AssumptionReach {
    private final CheckedModel side;
    private final Influences influences;

    /** The properties that depend on which paths count, by their place. */
    private final ListMultimap<String, Property> pathClaims;

    private final Map<Seat, Cone> cones = new HashMap<>();
    private final Map<Integer, HashCode> groups = new HashMap<>();

    private record Seat(String property, boolean isLocal, int configuration) {
        Seat(Property property, int configuration) {
            this(property.name(), property.configuration() != null, configuration);
        }
    }

    private record Cone(Set<Node> nodes, HashCode digest) {}

    AssumptionReach(CheckedModel side) {
        this.side = side;
        influences = new Influences(
                side, index -> side.assumed(side.nets().get(index).name()).withoutFairDeadlines());
        pathClaims = Multimaps.index(
                side.parsed.properties().stream()
                        .filter(one -> one.claim().scope().hasFairness()
                                && Allowance.named(one.name()).isEmpty())
                        .iterator(),
                one -> Objects.requireNonNullElse(one.configuration(), Obligation.EVERYWHERE));
    }

    boolean hasTopLevelClaim() {
        return pathClaims.containsKey(Obligation.EVERYWHERE);
    }

    Stream<Property> claimsIn(String where) {
        return Stream.of(Obligation.EVERYWHERE, where).flatMap(place -> pathClaims.get(place).stream());
    }

    /** Returns the digests of the cones of those among some claims that a line bears on. */
    Set<HashCode> borneOn(Assumption line, String where, Stream<Property> claims) {
        int index = side.indexOf(where);
        List<Node> part = Influences.sites(index, wiredTo(line, index)).toList();
        return claims.map(claim -> coneOf(claim, index))
                .filter(cone -> part.stream().anyMatch(cone.nodes::contains))
                .map(Cone::digest)
                .collect(Collectors.toSet());
    }

    /** Returns a digest of all that is wired to a line's instance. */
    HashCode partOf(Assumption line, String where) {
        int index = side.indexOf(where);
        return influences.wiring(index).digestOf(wiredTo(line, index));
    }

    private Set<String> wiredTo(Assumption line, int configuration) {
        return influences.wiring(configuration).joinedTo(Stream.of(Wiring.ownerOf(line.path())));
    }

    /**
     * Returns a digest of a configuration with all those that a claim's path can join to it, and their switches.
     *
     * @param acrossAllSwitches whether some claim follows paths over switches that keep nothing; the same in each call
     */
    HashCode groupOf(String where, boolean acrossAllSwitches) {
        HashCode whole = groups.get(side.indexOf(where));
        if (whole == null) {
            Set<Integer> members = side.joinedTo(
                    side.indexOf(where), change -> acrossAllSwitches || !change.kept().isEmpty());
            Influences exact = side.influences();
            whole = exact.digestOf(exact.cone(members.stream()
                    .flatMap(index -> Stream.concat(
                            Influences.sites(index, exact.wiring(index).instances()),
                            exact.nodes(side.switchesFrom(index))))));
            for (int member : members) {
                groups.put(member, whole);
            }
        }
        return whole;
    }

    /** A claim sees what it reads, the time that passes and the switches that it follows, wherever those take it. */
    private Cone coneOf(Property property, int start) {
        if (!cones.containsKey(new Seat(property, start))) {
            Set<Integer> alike = indistinguishableFrom(property, start);
            alike.forEach(index -> remember(property, Set.of(index), seenIn(property, index).collect(Collectors.toSet())));
            if (alike.isEmpty()) {
                Predicate<Switch> followed = change -> follows(property.claim(), change);
                Set<Integer> region = side.joinedTo(start, followed);
                Stream<Node> seen = region.stream()
                        .flatMap(index -> Stream.concat(
                                seenIn(property, index), influences.nodes(side.switchesFrom(index).filter(followed))));
                remember(property, region, influences.cone(seen));
            }
        }
        return Objects.requireNonNull(cones.get(new Seat(property, start)));
    }

    private void remember(Property property, Set<Integer> configurations, Set<Node> nodes) {
        Cone cone = new Cone(nodes, influences.digestOf(nodes));
        configurations.forEach(index -> cones.put(new Seat(property, index), cone));
    }

    private Stream<Node> seenIn(Property property, int configuration) {
        return Stream.concat(
                Influences.sites(configuration, watched(property, configuration)),
                Stream.of(new Influences.Time(configuration)));
    }

    /** Any step at all can be the next one, or keep a state from being a deadlock. */
    private Set<String> watched(Property property, int configuration) {
        Wiring wiring = influences.wiring(configuration);
        return new ModeReadings(side, property.claim())
                        .formulas()
                        .flatMap(StateFormula::parts)
                        .anyMatch(one -> one instanceof StateFormula.Deadlock || one instanceof StateFormula.ExistsNext)
                ? wiring.instances()
                : wiring.joinedTo(new PropertyPlaces(side.model(), property).in(configuration).stream().map(Wiring::ownerOf));
    }

    private boolean follows(Claim claim, Switch change) {
        ModeReadings readings = new ModeReadings(side, claim);
        if (readings.seesEverySwitch()) {
return true;
}
return !readings.meetsNoWait(change)
                && !readings.endsEveryWait(change.target())
                && (!claim.scope().isLocal()
                        || (claim instanceof Claim.LeadsTo leads && WaitCarrying.carries(side.model(), change, leads)));
    }

    /**
     * Returns the configurations through which all that a claim watches runs as if there were no switches, or none if it does not. No
     * switch may stop its time, and each that matters must take the whole of it to where the nets, the claim and the lines are the same.
     */
    private Set<Integer> indistinguishableFrom(Property property, int start) {
        Set<String> watched = watched(property, start);
        Predicate<Switch> matters =
                change -> follows(property.claim(), change) || !Collections.disjoint(influences.keptBy(change), watched);
boolean seesEverySwitch = new ModeReadings(side, property.claim()).seesEverySwitch();
Predicate<Switch> goesUnnoticed = change -> !seesEverySwitch && influences.keptBy(change).containsAll(watched)
&& change.kept().stream().allMatch(Switch.KeptPlace::keepsClock);
        List<?> view = viewOf(property, start);
        Set<Integer> joined = side.joinedTo(start, matters);
 boolean areAlike = joined.stream()
                .allMatch(index -> property.claim().scope().covers(index)
                        && side.urgentFrom(index).findAny().isEmpty()
                        && side.switchesFrom(index).filter(matters).allMatch(goesUnnoticed)
                        && viewOf(property, index).equals(view));
 return areAlike ? joined : Set.of();
    }

    private List<?> viewOf(Property property, int configuration) {
        Set<String> watched = watched(property, configuration);
        return List.of(
                side.influences().wiring(configuration).digestOf(watched),
                new ModeReadings(side, property.claim()).formulas().map(side.digests(configuration)::of).toList(),
                side.assumed(side.nets().get(configuration).name()).lines.keySet().stream()
                        .filter(line -> watched.contains(Wiring.ownerOf(line.path())))
                        .collect(Collectors.toSet()));
    }
}
