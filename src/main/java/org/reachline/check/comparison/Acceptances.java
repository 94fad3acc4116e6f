package org.reachline.check.comparison;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.Finding;
import org.reachline.check.RevisionComparison;

/**
 * Applies the names of {@code --accept} to the places in which a revision checks less. Immutable.
 *
 * <p>A full name, such as {@code oven1.cycle}, means that requirement in every configuration, and its declaration {@code cycle} in a
 * module. Other instances of the module have losses of their own. A name that is no full name means the requirement of all instances.
 */
final class Acceptances {
    private static final int MOST_SUGGESTED = 40;

    private final Set<String> fullNames;
    private final Map<String, List<Loss>> byName = new LinkedHashMap<>();
    private final Set<Loss> accepted = new HashSet<>();
    private final List<Loss> remaining;

    Acceptances(List<String> names, List<Loss> losses, CheckedModel old) {
        fullNames = Stream.concat(
                        old.obligations().all().stream().map(Obligation::name),
                        losses.stream().filter(loss -> !loss.isOfModule()).map(Loss::name))
                .collect(Collectors.toSet());
        names.forEach(name -> byName.put(
                name, losses.stream().filter(loss -> means(name, loss)).toList()));
        byName.values().forEach(accepted::addAll);
        remaining = losses.stream().filter(loss -> !accepted.contains(loss)).toList();
    }

    private boolean means(String name, Loss loss) {
        if (name.equals(loss.name() + " in " + loss.where()) || name.equals(loss.where() + "." + loss.name())) {
            return true;
        }
        if (!fullNames.contains(name)) {
            return ("." + loss.name()).endsWith("." + name);
        }
        return loss.isOfModule() ? name.endsWith("." + loss.name()) : name.equals(loss.name());
    }

    List<Loss> remaining() {
        return remaining;
    }

    /** Whether an accepted change is the reason why a finding of the old model is no longer looked for. */
    boolean excuse(Finding unsought) {
        return accepted.stream().anyMatch(loss -> loss.mayHide(unsought));
    }

    /** Returns what each name has accepted, which may be nothing. */
    List<RevisionComparison.Acceptance> given() {
        return byName.entrySet().stream()
                .map(entry -> new RevisionComparison.Acceptance(entry.getKey(), Loss.lines(entry.getValue())))
                .toList();
    }

    /** Returns names that would accept the rest. */
    List<String> suggested() {
        List<String> names = new ArrayList<>();
        for (Loss loss : remaining) {
            if (names.size() < MOST_SUGGESTED && names.stream().noneMatch(name -> means(name, loss))) {
                names.add(means(loss.name(), loss) ? loss.name() : loss.name() + " in " + loss.where());
            }
        }
        return names;
    }
}
