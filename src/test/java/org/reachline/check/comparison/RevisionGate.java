package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

/** Compares the texts of models as {@code --against} does. Checks each text once. */
final class RevisionGate implements AutoCloseable {
    private final LocalChecker checker;
    private final CheckOptions options;
    private final Map<Sources, Result> results = new HashMap<>();

    RevisionGate(Path folder) {
        this(folder, CheckOptions.DEFAULT);
    }

    RevisionGate(Path folder, CheckOptions options) {
        this.options = options;
        checker = new LocalChecker(folder, 1, 1 << 28);
    }

    Result compare(String old, String revised, String... accepted) {
        return compare(old, revised, this::check, accepted);
    }

    Result compare(String old, String revised, RevisionComparer.Checker further, String... accepted) {
        return compare(Models.sources(old), Models.sources(revised), further, accepted);
    }

    Result compare(Sources old, Sources revised, RevisionComparer.Checker further, String... accepted) {
        Sources sources = revised.withAgainst(old).asking(revised.asked().accepting(List.of(accepted)));
        return RevisionComparer.add(check(revised), check(old), sources, options, further, Runnable::run)
                .join();
    }

    /** Asserts that the revision has no finding, and passes exactly if it checks less in no way. */
    void assertChecksLess(String old, String revised, String... lines) {
        assertThat(Findings.of(check(revised))).isEmpty();
        Result result = compare(old, revised);
        assertThat(result.against().weakened()).containsExactly(lines);
        assertThat(result.against().verdict(result.status()))
                .isEqualTo(lines.length == 0 ? Verdict.NOTHING_NEW : Verdict.UNSURE);
    }

    Verdict verdict(String old, String revised) {
        Result result = compare(old, revised);
        return result.against().verdict(result.status());
    }

    /** Both revisions pass, though the second would have a finding if nothing were urgent. */
    void assertForestalls(String old, String harmless, String forestalling) {
        assertChecksLess(old, harmless);
        assertChecksLess(old, forestalling);
        assertThat(verdict(old, forestalling.replace("urgent ", ""))).isEqualTo(Verdict.NEW);
    }

    Result check(String text) {
        return check(Models.sources(text));
    }

    Result check(Sources model) {
        return results.computeIfAbsent(
                model, _ -> check(() -> ModelReader.parse(model), options).join());
    }

    CompletableFuture<Result> check(Supplier<ParsedModel> model, CheckOptions limits) {
        return checker.check("model", model, limits).result();
    }

    @Override
    public void close() {
        checker.close();
    }
}
