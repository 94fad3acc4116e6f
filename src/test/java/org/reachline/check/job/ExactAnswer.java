package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.check.DecidedConfiguration;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.cli.exit.ExitCode;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.semantics.warning.Warning;

/** The result of a count that has met no limit. Another result of its model may be more open, but never different. */
record ExactAnswer(ParsedModel parsed, Result.Complete exact) {
    void assertAgreesWith(Result.Judged other, String title) {
        Streams.forEachPair(exact.configurations().stream(), other.configurations().stream(), (whole, row) -> {
            assertThat(row.states()).as(title).isIn(null, whole.states());
            if (row instanceof DecidedConfiguration decided) {
                assertThat(decided.entered()).as(title).isIn(null, whole.surelyEntered());
                assertThat(decided.deadlock()).as(title).isIn(null, whole.deadlock());
            }
        });
        List<Finding> all = Findings.of(exact);
        List<Finding> found = Findings.of(other);
        assertThat(found).as(title).allMatch(one -> all.stream().anyMatch(real -> covers(one, real)));
        List<Finding> unaccepted =
                all.stream().filter(real -> !mayStayOpen(real)).toList();
        assertThat(unaccepted).as(title).allMatch(real -> found.contains(real) || isUndecided(real, other));
        if (!unaccepted.isEmpty()) {
            assertThat(ExitCode.of(other)).as(title).isNotEqualTo(ExitCode.CLEAN);
        }

        Map<String, PropertyResult> measured =
                exact.properties().stream().collect(Collectors.toMap(PropertyResult::title, one -> one));
        assertThat(other.properties())
                .as(title)
                .allMatch(one -> !measured.containsKey(one.title()) || agree(measured.get(one.title()), one));

        Set<List<Object>> warned = subjects(other);
        assertThat(subjects(exact)).as(title).containsAll(warned);
        assertThat(subjects(exact))
                .as(title)
                .allMatch(one -> warned.contains(one) || doubts(other, (Warning.Kind) one.getFirst()));
    }

    /** A failure whose trace is left out may name no configuration. */
    private static boolean covers(Finding one, Finding real) {
        return one.equals(real)
                || (one.configuration() == null
                        && one.rule().equals(real.rule())
                        && one.rule().equals(Allowance.FAIR_PATH_EXISTS.word()));
    }

    private boolean mayStayOpen(Finding real) {
        return real.rule().equals(Allowance.NO_TIME_LOCK.word())
                && parsed.findingRules().allows(Allowance.TIME_LOCK_UNDECIDED, real.configuration());
    }

    private static boolean isUndecided(Finding real, Result.Judged other) {
        return other.undecided().stream()
                .anyMatch(open -> open.name().equals(real.rule())
                        && (open.configuration() == null
                                || real.configuration() == null
                                || Objects.equals(open.configuration(), real.configuration())));
    }

    private static Set<List<Object>> subjects(Result.Judged result) {
        return result.warnings().stream()
                .flatMap(warning -> warning.subjects().stream()
                        .filter(subject -> !subject.isDoubt())
                        .map(subject -> List.<Object>of(warning.kind(), subject)))
                .collect(Collectors.toSet());
    }

    /** A count words its doubt about a cycle as a warning. */
    private static boolean doubts(Result.Judged result, Warning.Kind kind) {
        return result.leavesUnjudged(kind)
                || result.warnings().stream()
                        .anyMatch(warning -> warning.kind() == kind
                                && warning.subjects().stream().anyMatch(Warning.Subject::isDoubt));
    }

    private static boolean agree(PropertyResult measured, PropertyResult other) {
        return measured.holds() == other.holds()
                && isAtMost(measured.value(), other.value())
                && isAtMost(other.value(), measured.value())
                && isAtMost(measured.value(), other.atMost())
                && isAtMost(measured.least(), other.least())
                && isAtMost(other.least(), measured.least())
                && isAtMost(other.atLeast(), measured.least());
    }

    private static boolean isAtMost(@Nullable BigInteger low, @Nullable BigInteger high) {
        return low == null || high == null || low.compareTo(high) <= 0;
    }
}
