package org.reachline.check.comparison;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.check.comparison.Wiring.Part;
import org.reachline.model.Property;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.Assumption;

/**
 * Finds the claims that a {@code fair} or {@code rare} line bears on, and all that can influence those. Not thread-safe.
 *
 * <p>A line bears on a claim if anything that is wired to its instance is in the claim's cone ({@link ClaimCones}). Unless the lines
 * of its configuration {@link AssumedNet#onlyChoose}, they may also forbid a path to stay there or to come back, and so reach whole
 * configurations.
 */
final class AssumptionReach {
    private final CheckedModel side;
    private final ClaimCones cones;
    private final Predicate<Property> counts;
    private final Predicate<Property> isBounded;

    /** The properties that depend on which paths count, by their place. */
    private final ListMultimap<String, Property> pathClaims;

    private final Map<String, SetMultimap<Part, HashCode>> conesByPart = new HashMap<>();
    private final Map<Integer, HashCode> groups = new HashMap<>();

    /**
     * @param counts tells the claims that {@link #borneOn} is about
     * @param isBounded tells those with a longest time over all paths, in which no later deadline can have started an endless retry
     */
    AssumptionReach(CheckedModel side, Predicate<Property> counts, Predicate<Property> isBounded) {
        this.side = side;
        this.counts = counts;
        this.isBounded = isBounded;
        cones = new ClaimCones(side);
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

    /** Returns the digests of the cones of the claims that a line bears on. */
    Set<HashCode> borneOn(Assumption line, String where) {
        return conesByPart.computeIfAbsent(where, this::conesIn).get(partOf(line, where));
    }

    private SetMultimap<Part, HashCode> conesIn(String where) {
        int index = side.indexOf(where);
        SetMultimap<Part, HashCode> digests = HashMultimap.create();
        claimsIn(where).filter(counts).forEach(claim -> {
            ClaimCones.Cone cone = cones.of(claim, index);
            List<HashCode> own =
                    isBounded.test(claim) ? List.of(cone.digest()) : List.of(cone.digest(), cone.exactDigest());
            cone.parts().get(index).forEach(part -> digests.putAll(part, own));
        });
        return digests;
    }

    Part partOf(Assumption line, String where) {
        return cones.wiring(side.indexOf(where)).partOf(Wiring.ownerOf(line.path()));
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
                    side.indexOf(where),
                    change -> acrossAllSwitches || !change.kept().isEmpty());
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
}
