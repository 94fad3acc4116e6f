package org.reachline.check.comparison;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.reachline.model.Instance;
import org.reachline.model.language.text.Assumption;

/**
 * Finds the waivers of local properties and the {@code fair} and {@code rare} lines by which a revision rules out more paths. A
 * module's old line is not new just because a new configuration or instance has it too. But an old line may rule out paths of
 * other instances once they are wired to its own: an alarm that rings rarely makes its cause rare.
 */
final class NewAssumptions {
    private final CheckedModel old;
    private final CheckedModel revised;
    private final Set<Assumption> before;

    NewAssumptions(CheckedModel old, CheckedModel revised) {
        this.old = old;
        this.revised = revised;
        before = Set.copyOf(old.parsed.assumptions());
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
                if (!isNew(new Assumption(line.line(), where)) && bearsOnMore(line, where)) {
                    listener.accept(line.line() + " may rule out paths of further instances", where);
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

    private boolean bearsOnMore(Assumption line, String where) {
        AssumedNet net = revised.assumed(where);
        List<AssumedNet> earlier = forerunnerOf(where).map(Set::of).orElse(old.names()).stream()
                .map(old::assumed)
                .filter(one -> one.lines.containsKey(line))
                .toList();
        if (net.isAboutAChoice(line) && (net.onlyChoose || !earlier.isEmpty())) {
            return false;
        }
        Set<String> sources = net.sourcesOf(line);
        return !sources.isEmpty()
                && earlier.stream().noneMatch(one -> one.sourcesOf(line).containsAll(sources));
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
