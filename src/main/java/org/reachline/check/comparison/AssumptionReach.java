package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;
import static org.reachline.check.comparison.NetDigests.digest;
import static org.reachline.check.comparison.NetDigests.inAnyOrder;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Switch;
import org.reachline.model.language.text.Assumption;

/**
 * Finds the part of a model that decides which paths a {@code fair} or {@code rare} line rules out. Not thread-safe.
 *
 * <p>A line reaches all that is wired to its instance, and the urgent switches. Unless the lines of its configuration {@link
 * AssumedNet#onlyChoose}, they may also forbid a path to stay there or to come back, and so reach whole configurations.
 */
final class AssumptionReach {
    private final CheckedModel side;
    private final boolean acrossAllSwitches;
    private final Map<Integer, Wiring> wirings = new HashMap<>();
    private final Map<Site, Part> parts = new HashMap<>();
    private final Map<Integer, HashCode> groups = new HashMap<>();

    private record Site(int configuration, String instance) {}

    /** @param touchesSwitch whether an urgent switch reads one of the instances, or any switch keeps one */
    record Part(Set<String> instances, boolean touchesSwitch, HashCode digest) {}

    /** @param acrossAllSwitches whether some claim follows paths over switches that keep nothing */
    AssumptionReach(CheckedModel side, boolean acrossAllSwitches) {
        this.side = side;
        this.acrossAllSwitches = acrossAllSwitches;
    }

    Part partOf(Assumption line, String where) {
        Site site = new Site(side.indexOf(where), Wiring.ownerOf(line.path()));
        if (!parts.containsKey(site)) {
            Part part = partAround(site);
            part.instances.forEach(instance -> parts.put(new Site(site.configuration, instance), part));
        }
        return requireNonNull(parts.get(site));
    }

    private Part partAround(Site site) {
        int index = site.configuration;
        Wiring wiring = wirings.computeIfAbsent(
                index,
                _ -> new Wiring(
                        side.assumed(side.nets().get(index).name()).withoutFairDeadlines(), side.digests(index)));
        Set<String> hurrying = wiring.joinedTo(side.urgentFrom(index).flatMap(wiring::readBy));
        boolean hurries = hurrying.contains(site.instance);
        Set<String> instances = hurries ? hurrying : wiring.joinedTo(Stream.of(site.instance));
        return new Part(
                instances,
                hurries || side.switchesFrom(index).flatMap(wiring::keptBy).anyMatch(instances::contains),
                digest("", wiring.digestOf(instances), digestOf(side.urgentFrom(index))));
    }

    /** Returns a digest of a configuration with all those that a claim's path can join to it, and their switches. */
    HashCode groupOf(String where) {
        int start = side.indexOf(where);
        if (!groups.containsKey(start)) {
            Set<Integer> members =
                    ImmutableSet.copyOf(Traverser.<Integer>forGraph(index -> side.switchesAt(index).stream()
                                    .filter(change ->
                                            acrossAllSwitches || !change.kept().isEmpty())
                                    .flatMap(change -> Stream.of(change.source(), change.target()))
                                    .toList())
                            .breadthFirst(start));
            HashCode whole = inAnyOrder(
                    "group",
                    members.stream()
                            .map(index -> digest(
                                    side.nets().get(index).name(),
                                    side.wiring(index).digestOfAll(),
                                    digestOf(side.switchesFrom(index)))));
            members.forEach(index -> groups.put(index, whole));
        }
        return requireNonNull(groups.get(start));
    }

    private HashCode digestOf(Stream<Switch> switches) {
        return inAnyOrder(
                "switches",
                switches.map(change -> digest(
                        change.urgent() + " " + side.nets().get(change.target()).name(),
                        side.digests(change.source()).of(change.guard()),
                        inAnyOrder(
                                "keeps",
                                side.wiring(change.source()).keptBy(change).map(NetDigests::digest)))));
    }
}
