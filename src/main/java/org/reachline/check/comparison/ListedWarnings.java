package org.reachline.check.comparison;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.Undecided;
import org.reachline.semantics.warning.Warning;

/** What a result tells of one kind of warning. Its silence means no only where it has looked, and has listed all that it found. Immutable. */
final class ListedWarnings {
    private final Set<Warning.Subject> subjects = new HashSet<>();

    /** The configurations that were only sampled, or in which the kind is denied and undecided. */
    private final Set<String> openIn = new HashSet<>();

    private final boolean openEverywhere;

    /** @param denied whether the check had to judge that kind, or else list it as undecided */
    ListedWarnings(Result result, Warning.Kind kind, boolean denied) {
        if (!(result instanceof Result.Judged judged)) {
            openEverywhere = true;
            return;
        }
        judged.warnings().stream()
                .filter(warning -> warning.kind() == kind)
                .forEach(warning -> subjects.addAll(warning.subjects()));
        List<Undecided> undecided = judged.undecided().stream()
                .filter(one -> one.name().equals(kind.allowance().word()))
                .toList();
        undecided.stream()
                .flatMap(one -> Stream.ofNullable(one.configuration()))
                .forEach(openIn::add);
        subjects.stream()
                .filter(Warning.Subject::isDoubt)
                .flatMap(one -> Stream.ofNullable(one.configuration()))
                .forEach(openIn::add);
        openEverywhere = judged.leavesUnjudged(kind)
                || (!denied && isCutShort(judged))
                || undecided.stream().anyMatch(one -> one.configuration() == null)
                || subjects.stream().anyMatch(Warning.Subject::standsForMore);
    }

    /** Whether a count has met a limit while it judged. Proofs then stand in for its verdicts, but not for its warnings. */
    private static boolean isCutShort(Result.Judged result) {
        return result instanceof Result.Complete
                && (!result.undecided().isEmpty()
                        || result.properties().stream().anyMatch(verdict -> verdict.provedBy() != null));
    }

    /** Tells whether a warning is about a subject, there or in all configurations. Is empty if that is open. */
    Optional<Boolean> about(@Nullable String name, @Nullable String configuration) {
        boolean warned = subjects.contains(new Warning.Subject(name, configuration))
                || subjects.contains(new Warning.Subject(name, null));
        boolean open = openEverywhere || (configuration == null ? !openIn.isEmpty() : openIn.contains(configuration));
        return warned || !open ? Optional.of(warned) : Optional.empty();
    }
}
