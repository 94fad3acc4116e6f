package org.reachline.check.comparison;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashCode;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.comparison.AssumptionReach.Part;
import org.reachline.model.Claim;
import org.reachline.model.Instance;
import org.reachline.model.Property;
import org.reachline.model.StateFormula;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.Assumption;
import org.reachline.semantics.warning.PropertyPlaces;

/**
 * Finds the waivers of local properties and the {@code fair} and {@code rare} lines by which a revision rules out more paths. A
 * module's old line is not new just because a new configuration or instance has it too. But what an old line rules out depends on
 * the plant: an alarm that rings rarely makes its cause rare. So it is accepted only if all in its {@link AssumptionReach} is
 * unchanged, or no claim that depends on paths is within that reach.
 */
final class NewAssumptions {
    private final CheckedModel old;
    private final CheckedModel revised;
    private final Set<Assumption> before;
    private final AssumptionReach oldReach;
    private final AssumptionReach reach;

    /** The revision's own properties that the lines bear on, by their place. */
    private final ListMultimap<String, Property> pathClaims;

    /** The names of the revision's properties that the old model has too, by name or by meaning. */
    private final Set<String> oldClaims = new HashSet<>();

    NewAssumptions(CheckedModel old, CheckedModel revised) {
        this.old = old;
        this.revised = revised;
        before = Set.copyOf(old.parsed.assumptions());
        pathClaims = Multimaps.index(
                revised.parsed.properties().stream()
                        .filter(one -> one.claim().scope().hasFairness()
                                && Allowance.named(one.name()).isEmpty())
                        .iterator(),
                one -> Objects.requireNonNullElse(one.configuration(), Obligation.EVERYWHERE));
        boolean acrossAllSwitches = pathClaims.containsKey(Obligation.EVERYWHERE);
        oldReach = new AssumptionReach(old, acrossAllSwitches);
        reach = new AssumptionReach(revised, acrossAllSwitches);
        Set<HashCode> meanings = propertiesOf(old).map(Obligation::meaning).collect(Collectors.toSet());
        Stream.concat(propertiesOf(old), propertiesOf(revised).filter(one -> meanings.contains(one.meaning())))
                .forEach(one -> oldClaims.add(one.name()));
    }

    private static Stream<Obligation> propertiesOf(CheckedModel side) {
        return side.obligations().all().stream().filter(one -> one.kind() == Obligation.Kind.PROPERTY);
    }

    /** Tells of each in words, and with its place. */
    void forEach(BiConsumer<String, String> listener) {
        for (Assumption assumption : revised.parsed.assumptions()) {
            if (isNew(assumption)) {
                listener.accept(
                        assumption.line() + " is new",
                        Objects.requireNonNullElse(assumption.configuration(), Obligation.EVERYWHERE));
            }
        }
        for (String where : before.isEmpty() ? Set.<String>of() : revised.names()) {
            for (Assumption line : revised.assumed(where).lines.keySet()) {
                if (!isNew(new Assumption(line.line(), where)) && !takesNoFurtherPaths(line, where)) {
                    listener.accept(line.line() + " may rule out further paths", where);
                }
            }
        }
    }

    private boolean isNew(Assumption assumption) {
        Assumption line = new Assumption(assumption.line(), null);
        if (before.contains(assumption) || before.contains(line)) {
            return false;
        }
        String where = assumption.configuration();
        return where == null || !comesWithItsModule(line, where);
    }

    private boolean comesWithItsModule(Assumption line, String where) {
        return ownerByOldLine(line, revised.assumed(where))
                .filter(owner -> forerunnerOf(where).map(old::assumed).stream()
                        .allMatch(earlier ->
                                earlier.lines.containsKey(line) || !earlier.instances.containsKey(owner.path())))
                .isPresent();
    }

    private boolean takesNoFurtherPaths(Assumption line, String where) {
        boolean onlyChooses = revised.assumed(where).onlyChoose;
        boolean staysInItsPart =
                onlyChooses || revised.switchesAt(revised.indexOf(where)).isEmpty();
        Part part = reach.partOf(line, where);
        boolean isUnchanged = forerunnerOf(where).map(Set::of).orElse(old.names()).stream()
                .filter(earlier -> old.assumed(earlier).lines.containsKey(line))
                .anyMatch(earlier -> staysInItsPart
                        ? part.digest().equals(oldReach.partOf(line, earlier).digest())
                        : reach.groupOf(where).equals(oldReach.groupOf(earlier)));
        return isUnchanged
                || Stream.of(Obligation.EVERYWHERE, where)
                        .flatMap(place -> pathClaims.get(place).stream())
                        .allMatch(claim ->
                                onlyChooses && (!oldClaims.contains(claim.name()) || isApart(claim, part, where)));
    }

    /** Whether a claim cannot tell which steps a part takes. */
    private boolean isApart(Property property, Part part, String where) {
        Stream<StateFormula> formulas = switch (property.claim()) {
            case Claim.Holds holds -> Stream.of(holds.formula());
            case Claim.LeadsTo leads -> Stream.of(leads.trigger(), leads.response());
            case Claim.Count _, Claim.Free _, Claim.Bound _ -> Stream.of();
        };
        return !part.touchesSwitch()
                && formulas.flatMap(StateFormula::parts)
                        .noneMatch(
                                one -> one instanceof StateFormula.Deadlock || one instanceof StateFormula.ExistsNext)
                && new PropertyPlaces(revised.model(), property)
                        .in(revised.indexOf(where)).stream()
                                .map(Wiring::ownerOf)
                                .noneMatch(part.instances()::contains);
    }

    /** Returns the configuration itself or the nearest of its bases, whichever the old model has. */
    private Optional<String> forerunnerOf(String configuration) {
        return Stream.iterate(configuration, Objects::nonNull, revised.parsed.bases()::get)
                .filter(old::has)
                .findFirst();
    }

    /** Returns the instance on the line's path whose module had that line in the old model. */
    private Optional<Instance> ownerByOldLine(Assumption assumption, AssumedNet net) {
        String path = assumption.path();
        for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
            Instance instance = net.instances.get(path.substring(0, dot));
            String line = assumption.keyword() + " " + path.substring(dot + 1);
            if (instance != null
                    && old.text.demands().assumptions(instance.module()).contains(line)) {
                return Optional.of(instance);
            }
        }
        return Optional.empty();
    }
}
