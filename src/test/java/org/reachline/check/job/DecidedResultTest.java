package org.reachline.check.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.DecidedConfiguration;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.report.Json;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.decide.Board;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.testing.ListingDecider;
import org.reachline.testing.Models;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;

class DecidedResultTest {
    private static final JobLabel LABEL = JobLabel.of("model", "job", Duration.ZERO);
    private static final String LOOP = """
            module Loop { place start = 1, a, b, timer = 1
              transition begin : start[3, inf] -> a  transition ring : timer[7, 7] -> timer
              transition there : a -> b  transition again : b -> a }
            configuration Cell { instance loop : Loop }
            """;

    @TempDir
    Path data;

    @Test
    void randomModelsThatAreDecidedHaveTheFindingsAndWarningsOfTheirCounts() {
        for (int seed = 0; seed < Integer.getInteger("reachline.models", 60); seed++) {
            ParsedModel parsed = ModelReader.parse(RandomModels.draft(seed).sources());
            Result.Complete counted = count(parsed);
            Board found = new Board(new ModelQuestions(parsed));
            new ListingDecider().decide(found, Resources.of(1, 0));
            Board received = new Board(found.questions());
            Cbor.read(Cbor.write(Decisions.of(found)), Decisions.class).postTo(received);
            DecidedResult proofs =
                    new DecidedResult(LABEL, received, CountEvidence.ofGoals(Map.of()), Map.of(), false, 0);
            Result.Decided decided = proofs.result("open", null);

            assertThat(Findings.of(decided))
                    .as("seed %s", seed)
                    .containsExactlyInAnyOrderElementsOf(Findings.of(counted));
            assertThat(decided.undecided()).isEmpty();
            assertThat(decided.entered()).isEqualTo(counted.entered());
            assertThat(counted.warnings()).as("seed %s", seed).containsAll(decided.warnings());
            assertThat(counted.warnings())
                    .as("seed %s", seed)
                    .allMatch(
                            warning -> decided.warnings().contains(warning) || decided.leavesUnjudged(warning.kind()));
            assertThat(decided.properties()).allMatch(property -> property.provedBy() != null);
            assertThat(Json.read(Json.write(decided).getBytes(UTF_8), Result.class))
                    .isEqualTo(decided);
            new ExactAnswer(parsed, counted).assertAgreesWith(decided, "seed " + seed);
        }
    }

    @Test
    void aCountThatMeetsItsLimitKeepsTheRightVerdictsOfTheConfigurationsThatItHasFinished() {
        int finished = 0;
        for (int seed = 0; seed < 2 * Integer.getInteger("reachline.models", 60); seed++) {
            ParsedModel parsed = withLocalClaims(seed);
            Result.Complete counted = count(parsed);
            long largest = counted.configurations().stream()
                    .mapToLong(row -> row.states().longValue())
                    .max()
                    .orElseThrow();
            CheckOptions tight =
                    new CheckOptions(false, CheckOptions.Method.AUTO, 0, Math.max(1, largest - 1), false, 5_000);
            if (check(parsed, tight) instanceof Result.Decided decided) {
                new ExactAnswer(parsed, counted).assertAgreesWith(decided, "seed " + seed);
                finished += (int) decided.configurations().stream()
                        .filter(row -> row.surelyEntered() && row.states() != null)
                        .count();
            }
        }

        assertThat(finished).isPositive();
    }

    private static ParsedModel withLocalClaims(int seed) {
        Task task = RandomClaims.withLocalClaims(Task.of(RandomModels.model(seed)), seed);
        List<Configuration> nets = task.model().configurations();
        List<Property> properties = new ArrayList<>();
        for (Claim claim : task.claims()) {
            int[] judged = IntStream.range(0, nets.size())
                    .filter(claim.scope()::judges)
                    .toArray();
            if (claim.scope().isLocal() && judged.length == 1) {
                Configuration net = nets.get(judged[0]);
                properties.add(new Property("p" + properties.size(), claim, net.location(), "", net.name()));
            }
        }
        return new ParsedModel(task.model(), properties);
    }

    @Test
    void anEmptyBoardPassesNothingThatNeedsStates() {
        ParsedModel parsed = ModelReader.parse(Models.sources(Models.PUSHER));
        Result.Decided decided = new DecidedResult(
                        LABEL,
                        new Board(new ModelQuestions(parsed)),
                        CountEvidence.ofGoals(Map.of()),
                        Map.of(),
                        false,
                        0)
                .result("open", null);

        assertThat(decided.deadlock()).isNull();
        assertThat(decided.configurations())
                .extracting(DecidedConfiguration::entered)
                .containsExactly(true, null);
        assertThat(decided.undecidedNames())
                .contains(
                        "deadlock in Fast",
                        "no_standstill in Slow",
                        "every_target_entered in Slow",
                        "no_time_lock in Fast");
        assertThat(decided.properties())
                .extracting(PropertyResult::name)
                .containsExactly("keep_all_loses_nothing", "no_invariant_dropped");
        assertThat(decided.unjudgedWarnings()).contains("never_entered", "never_fires");
        assertThat(Json.write(decided)).doesNotContain("\"states\"", "\"edges\"");
        assertThat(ExitCode.of(decided)).isEqualTo(ExitCode.NO_VERDICT);
    }

    @Test
    void aTimeLockOfACountedConfigurationFailsThoughAnotherMeetsTheLimit() {
        ParsedModel parsed = ModelReader.parse(Models.sources(LOOP + """
                module Counter { place ready = 1, made  transition make : ready[1, 1] -> ready + made when made < 1000 }
                configuration Line { instance counter : Counter }
                switch go : Cell -> Line when loop.start
                initial Cell  allow time_lock_undecided  allow deadlock in Line
                """));

        Result result = check(parsed, new CheckOptions(false, CheckOptions.Method.AUTO, 0, 500, false, 5_000));

        assertThat(result).isInstanceOf(Result.Decided.class);
        assertThat(Findings.of(result)).extracting(Finding::rule).contains("no_time_lock");
    }

    @Test
    void aDeniedCycleFailsThoughItsRunHasLostItsMoves() {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(LOOP + "deny zero_time_cycle"))));
        board.fail(new Question.NoZeroTimeCycle(0), Ruling.Failed.withoutTrace("a random walk", 0));

        Result.Decided decided = new DecidedResult(LABEL, board, CountEvidence.ofGoals(Map.of()), Map.of(), false, 0)
                .result("open", null);

        assertThat(Findings.of(decided)).extracting(Finding::rule).contains("zero_time_cycle");
    }

    private Result.Complete count(ParsedModel parsed) {
        return (Result.Complete) check(parsed, CheckOptions.DEFAULT);
    }

    private Result check(ParsedModel parsed, CheckOptions options) {
        try (LocalChecker checker = new LocalChecker(data, Store.NONE, 1, 256L << 20, List.of())) {
            return checker.check("model", () -> parsed, options).result().join();
        }
    }
}
