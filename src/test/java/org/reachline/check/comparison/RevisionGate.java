package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

/** Compares the texts of models as {@code --against} does. Checks each text once. */
final class RevisionGate implements AutoCloseable {
    private final LocalChecker checker;
    private final CheckOptions options;
    private final Map<String, Result> results = new HashMap<>();

    RevisionGate(Path folder) {
        this(folder, CheckOptions.DEFAULT);
    }

    RevisionGate(Path folder, CheckOptions options) {
        this.options = options;
        checker = new LocalChecker(folder, 1, 1 << 28);
    }

    Result compare(String old, String revised) {
        return RevisionComparer.add(
                        check(revised),
                        check(old),
                        Models.sources(revised).withAgainst(Models.sources(old)),
                        options,
                        (model, further) ->
                                checker.check("model", model, further).result(),
                        Runnable::run)
                .join();
    }

    Verdict verdict(String old, String revised) {
        Result result = compare(old, revised);
        return result.against().verdict(result.status());
    }

    /** The hiding revision has no finding of its own, but has one once nothing is urgent. */
    void assertPassesAndHides(String old, String harmless, String hiding) {
        assertThat(verdict(old, harmless)).as("the harmless edit").isEqualTo(Verdict.NOTHING_NEW);
        assertThat(Findings.of(check(hiding))).isEmpty();
        assertThat(verdict(old, hiding.replace("urgent ", ""))).isEqualTo(Verdict.NEW);
        assertThat(verdict(old, hiding)).as("the hidden fault").isEqualTo(Verdict.UNSURE);
    }

    Result check(String text) {
        return results.computeIfAbsent(
                text,
                _ -> checker.check("model", () -> ModelReader.parse(Models.sources(text)), options)
                        .result()
                        .join());
    }

    @Override
    public void close() {
        checker.close();
    }
}
