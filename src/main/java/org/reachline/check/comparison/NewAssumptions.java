package org.reachline.check.comparison;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Instance;
import org.reachline.model.language.text.Assumption;

/**
 * Finds the waivers of local properties and the {@code fair} and {@code rare} lines that a revision adds. A module's old line is not new
 * just because a new configuration or instance has it too. Nor is an old {@code allow} whose mode has gained a configuration.
 */
final class NewAssumptions {
    private final CheckedModel old;
    private final CheckedModel revised;
    private final Set<Assumption> before;
    private final Set<String> oldAllowLines;

    NewAssumptions(CheckedModel old, CheckedModel revised) {
        this.old = old;
        this.revised = revised;
        before = Set.copyOf(old.parsed.assumptions());
        oldAllowLines = Set.copyOf(old.text.allowLines().values());
    }

    Stream<Loss> losses() {
        return revised.parsed.assumptions().stream().filter(this::isNew).map(NewAssumptions::loss);
    }

    /** The path of {@code allow never_fires for press.jam} begins with the rule, and ends with the name. */
    private static Loss loss(Assumption line) {
        List<String> words = Splitter.on(' ').splitToList(line.path());
        return new Loss(
                line.line() + " is new",
                words.getLast(),
                Objects.requireNonNullElse(line.configuration(), Obligation.EVERYWHERE),
                words.getFirst());
    }

    private boolean isNew(Assumption assumption) {
        Assumption line = new Assumption(assumption.line(), null);
        if (before.contains(assumption) || before.contains(line)) {
            return false;
        }
        String where = assumption.configuration();
        return where == null
                || !(line.isWaiver() ? comesWithItsMode(line.path(), where) : comesWithItsModule(line, where));
    }

    /** Whether a line of the old model allows something in a configuration that only the revision has. */
    boolean comesWithItsMode(String allowed, String where) {
        return !old.has(where)
                && revised.text.allowLines().get(List.of(allowed, where)).stream()
                        .anyMatch(oldAllowLines::contains);
    }

    private boolean comesWithItsModule(Assumption line, String where) {
        return ownerByOldLine(line, revised.assumed(where))
                .filter(owner -> forerunnerOf(where).map(old::assumed).stream()
                        .allMatch(earlier ->
                                earlier.lines.containsKey(line) || !earlier.instances.containsKey(owner.path())))
                .isPresent();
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
