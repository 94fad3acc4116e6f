package org.reachline.check.comparison;

import com.google.common.hash.HashCode;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.model.Instance;
import org.reachline.model.language.text.Assumption;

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

    /** The names of the revision's properties that the old model has too, by name or by meaning. */
    private final Set<String> oldClaims = new HashSet<>();

    NewAssumptions(CheckedModel old, CheckedModel revised) {
        this.old = old;
        this.revised = revised;
        before = Set.copyOf(old.parsed.assumptions());
        Set<String> bounded = revised.result instanceof Result.Complete complete
                ? complete.properties().stream()
                        .filter(one -> one.value() != null)
                        .map(PropertyResult::title)
                        .collect(Collectors.toSet())
                : Set.of();
        oldReach = new AssumptionReach(old, _ -> true, _ -> false);
        reach = new AssumptionReach(
                revised, claim -> oldClaims.contains(claim.name()), claim -> bounded.contains(claim.title()));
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
        for (String where : revised.parsed.assumptions().isEmpty() ? Set.<String>of() : revised.names()) {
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
        Set<HashCode> cones = reach.borneOn(line, where);
        if (onlyChooses ? cones.isEmpty() : reach.claimsIn(where).findAny().isEmpty()) {
            return true;
        }
        boolean forcesNoSwitch =
                onlyChooses || revised.switchesAt(revised.indexOf(where)).isEmpty();
        boolean acrossAll = reach.hasTopLevelClaim();
        return forerunnerOf(where).map(Set::of).orElse(old.names()).stream()
                .filter(earlier -> old.assumed(earlier).lines.containsKey(line))
                .anyMatch(earlier -> reach.partOf(line, where).digest.equals(oldReach.partOf(line, earlier).digest)
                        && oldReach.borneOn(line, earlier).containsAll(cones)
                        && (forcesNoSwitch
                                || reach.groupOf(where, acrossAll).equals(oldReach.groupOf(earlier, acrossAll))));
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
