package org.reachline.check.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Status;

/** Puts into words how a revision compares with an old model. */
public final class AgainstText {
    private static final String OLD_WITHOUT_VERDICT = "the old model has NO VERDICT";

    private AgainstText() {}

    /** Says why {@code --new-only} cannot pass a result with verdicts, if that was compared with nothing. */
    public static Optional<String> lackOfOldModel(Result result) {
        return result.against() == null && result.status().hasVerdicts()
                ? Optional.of(
                        "--new-only needs a job that was submitted with --against, and this one was compared with nothing")
                : Optional.empty();
    }

    /** Returns a line for the summary of many results, unless this one has nothing new at all. */
    public static Optional<String> news(Result result) {
        return Optional.ofNullable(result.against())
                .filter(against -> judge(against, result.status()).reason() != null)
                .map(against -> Printable.line(result.model() + ": " + verdict(against, result.status())));
    }

    public static Judgement judge(RevisionComparison against, Status status) {
        RevisionComparison.Verdict verdict = against.verdict(status);
        return new Judgement(
                verdict,
                switch (verdict) {
                    case NEW -> Wording.some(against.fresh());
                    case UNSURE -> doubt(against, status);
                    case NOTHING_NEW -> remarks(against).isPresent() ? withoutNewFindings(against) : null;
                });
    }

    public static String verdict(RevisionComparison against, Status status) {
        Judgement judgement = judge(against, status);
        return switch (judgement.verdict()) {
            case NEW -> "NEW: " + judgement.reason();
            case UNSURE -> "UNSURE: " + judgement.reason();
            case NOTHING_NEW -> withoutNewFindings(against);
        };
    }

    private static String withoutNewFindings(RevisionComparison against) {
        return remarks(against).map("no new finding, but "::concat).orElse("nothing new");
    }

    /** Returns what is worth a look although it is no finding. */
    private static Optional<String> remarks(RevisionComparison against) {
        List<String> remarks = new ArrayList<>();
        if (!against.newWarnings().isEmpty()) {
            remarks.add(Wording.count(against.newWarnings().size(), "NEW warning"));
        }
        if (!against.weakened().isEmpty()) {
            remarks.add("it CHECKS LESS");
        }
        long accepted = against.accepted().stream()
                .filter(one -> !one.changes().isEmpty())
                .count();
        if (accepted > 0) {
            remarks.add(Wording.count(accepted, "ACCEPTED change"));
        }
        if (!against.grown().isEmpty()) {
            remarks.add(Wording.count(against.grown().size(), "GROWN value"));
        }
        if (against.error() != null) {
            remarks.add(OLD_WITHOUT_VERDICT);
        }
        return remarks.stream().reduce((first, second) -> first + ", and " + second);
    }

    private static String doubt(RevisionComparison against, Status status) {
        if (against.whyUnfinished().isPresent()) {
            return "what is new is " + against.whyUnfinished().orElseThrow();
        }
        if (!against.fresh().isEmpty()) {
            return "the old model has no verdict, so these may be old: " + Wording.some(against.fresh());
        }
        if (against.hasInvalidOld()) {
            return "the old model is invalid, so nothing is compared";
        }
        boolean complete = status.hasVerdicts();
        if (complete && against.undecided().isEmpty() && against.unchecked().isEmpty()) {
            return withoutNewFindings(against);
        }
        return whatIsOpen(against, status) + (against.error() == null ? "" : "; " + OLD_WITHOUT_VERDICT);
    }

    private static String whatIsOpen(RevisionComparison against, Status status) {
        return switch (status) {
            case COMPLETE, DECIDED -> {
                if (!against.undecided().isEmpty()) {
                    yield "undecided: " + Wording.some(against.undecided());
                }
                yield notSought(against).isEmpty()
                        ? "fails as before, but its line has changed: " + Wording.some(against.unchecked())
                        : "no longer checked: " + Wording.some(notSought(against));
            }
            case STOPPED -> "stopped at a known finding, so the rest is not checked";
            default -> "the check did not finish";
        };
    }

    /** Returns the unchecked findings that the revision does not show. */
    private static List<String> notSought(RevisionComparison against) {
        Set<String> shown = Set.copyOf(against.lineChanged());
        return against.unchecked().stream()
                .filter(name -> !shown.contains(name))
                .toList();
    }

    /** Returns what was edited, fixed, left unchecked, weakened and accepted, and the new warnings. */
    static List<String> details(RevisionComparison against) {
        List<String> lines = new ArrayList<>();
        if (against.error() != null) {
            lines.add("The old model has no verdict, so a finding or warning may be older than it looks. It is "
                    + against.error());
        }
        if (!against.edits().isEmpty()) {
            lines.add("Edited:");
        } else if (against.error() == null) {
            lines.add("Edited: nothing that changes the meaning");
        }
        against.edits().forEach(edit -> lines.add("  " + edit));
        if (!against.fixed().isEmpty()) {
            lines.add("Fixed: " + Wording.some(against.fixed()));
        }
        if (!notSought(against).isEmpty()) {
            lines.add("Unchecked, so not known to be fixed: " + Wording.some(notSought(against)));
        }
        if (!against.lineChanged().isEmpty()) {
            lines.add("Failing as before in a changed line, so perhaps for a further cause: "
                    + Wording.some(against.lineChanged()));
        }
        if (!against.weakened().isEmpty()) {
            lines.add("Checks less:");
        }
        against.weakened().forEach(line -> lines.add("  " + line));
        if (!against.acceptable().isEmpty()) {
            lines.add("If that is meant, give --accept for each of: " + String.join(", ", against.acceptable()));
        }
        for (RevisionComparison.Acceptance given : against.accepted()) {
            lines.add(
                    given.changes().isEmpty()
                            ? "Nothing to accept for " + given.name()
                            : "Accepted for " + given.name() + ":");
            given.changes().forEach(line -> lines.add("  " + line));
        }
        against.grown().forEach(growth -> lines.add("Grown: " + describe(growth)));
        if (!against.newWarnings().isEmpty()) {
            lines.add("New warnings:");
        }
        Wording.someLines(against.newWarnings()).forEach(line -> lines.add("  " + line));
        return lines;
    }

    private static String describe(RevisionComparison.Growth growth) {
        return "%s%s, from %s to %s"
                .formatted(
                        growth.name(),
                        growth.configuration() == null ? "" : " in " + growth.configuration(),
                        Wording.time(growth.from(), growth.unit()),
                        growth.to() == null ? "no bound" : Wording.time(growth.to(), growth.unit()));
    }

    /** Returns the word that goes before a finding: is it new, in a changed line, or known? */
    static String age(@Nullable RevisionComparison against, Finding finding) {
        if (against == null) {
            return "";
        }
        if (against.isNew(finding)) {
            return against.error() == null ? "NEW: " : "perhaps new: ";
        }
        return against.needsALook(finding) ? "line changed: " : "known: ";
    }

    /** Returns the counterexamples of the findings that are not known. Without an old model none is. */
    static List<Counterexample> newCounterexamples(Result result) {
        RevisionComparison against = result.against();
        Set<Finding> findings = Set.copyOf(Findings.of(result));
        return Findings.counterexamples(result).stream()
                .filter(one ->
                        findings.contains(Finding.of(one)) && (against == null || against.needsALook(Finding.of(one))))
                .toList();
    }
}
