package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.check.Answer;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.VerdictLog;
import org.reachline.check.deciding.Deciders;
import org.reachline.decide.Board;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.proof.RandomStationLines;

/** Cuts off the walks and proofs after any ruling, and the count at any task or claim, on random lines with {@code allow} and {@code deny}. */
@Timeout(300)
class CutOffSourcesTest {
    private static final int CUTS = 12;

    /** The monitors of required events multiply a line's states. */
    private static final int MOST_STATES = 200_000;

    private static final List<String> WARNINGS = List.of(
            "vacuous_property",
            "never_fires",
            "never_entered",
            "switch_only",
            "zero_time_cycle",
            "not_kept",
            "absent_place");
    private static final List<String> BUILT_IN = List.of(
            "no_standstill",
            "no_time_lock",
            "every_target_entered",
            "no_event_lost",
            "fair_path_exists",
            "time_lock_undecided");

    private final Map<ByteBuffer, Outcome> outcomes = new ConcurrentHashMap<>();

    private record Run(CompletableFuture<Answer> answer, Optional<Answer> interim) implements TaskRun {
        @Override
        public void cancel() {}
    }

    static IntStream seeds() {
        int first = Integer.getInteger("reachline.firstSeed", 0);
        return IntStream.range(first, first + Integer.getInteger("reachline.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theResultMayBeMoreOpenButNeverDifferent(int seed) {
        Random random = new Random(31L * seed + 7);
        ParsedModel parsed =
                DecidingDriverTest.parse(withRules(withSideModes(RandomStationLines.text(seed), random), random));
        List<Decisions> moments = momentsOfDeciders(parsed);
        ExactAnswer exact =
                new ExactAnswer(parsed, (Result.Complete) check(parsed, moments.getFirst(), false, 0, random));

        for (int cut = 0; cut < CUTS; cut++) {
            Decisions known = cut < 2 ? moments.getLast() : moments.get(random.nextInt(moments.size()));
            double loss = cut == 0 ? 0 : List.of(0.1, 0.3, 0.6, 1.0).get(random.nextInt(4));
            Result.Judged result = (Result.Judged) check(parsed, known, cut > 0 && random.nextBoolean(), loss, random);

            String title = "seed %d, cut %d".formatted(seed, cut);
            exact.assertAgreesWith(result, title);
            assertKeeps(result, known, parsed, title);
        }
    }

    /** Adds a mode with warnings that may or may not be entered, or two without a fair path. The lines seldom have either. */
    private static String withSideModes(String text, Random random) {
        return text
                + switch (random.nextInt(3)) {
                    case 0 -> """
                    module Door { place shut = 1, open  transition rattle : shut[1, 2] -> shut }
                    module Spare { place idle = 1, jam  transition rest : idle[1, 1] -> idle  transition clear : jam -> idle
                      property clears : jam leads to idle }
                    configuration Gate { instance door : Door }
                    configuration Locked { instance spare : Spare }
                    switch aside : C0 -> Gate
                    switch through : Gate -> Locked when door.%s
                    """.formatted(random.nextBoolean() ? "shut" : "open");
                    case 1 -> """
                    module Feeder { place ready = 1  transition slip : ready[1, 1] -> ready  rare slip }
                    configuration Slips { instance feeder : Feeder }
                    configuration Slides { instance slider : Feeder }
                    switch slip : C0 -> Slips
                    switch slide : C0 -> Slides
                    """;
                    default -> "";
                };
    }

    private static String withRules(String text, Random random) {
        StringBuilder rules = new StringBuilder(text);
        List<String> modes = Stream.of("C0", "C1", "C2", "Gate", "Locked", "Slips", "Slides")
                .filter(mode -> text.contains("configuration " + mode))
                .toList();
        WARNINGS.stream().filter(_ -> random.nextInt(3) == 0).forEach(kind -> rules.append("deny " + kind + "\n"));
        for (String what : Stream.concat(WARNINGS.stream(), BUILT_IN.stream()).toList()) {
            modes.stream()
                    .filter(_ -> random.nextInt(4) == 0)
                    .forEach(mode -> rules.append("allow " + what + " in " + mode + "\n"));
        }
        return rules.toString();
    }

    /** Returns what the real deciders know at their start, after each ruling and at their end. */
    private static List<Decisions> momentsOfDeciders(ParsedModel parsed) {
        List<Decisions> moments = new ArrayList<>();
        AtomicReference<Board> board = new AtomicReference<>();
        board.set(new Board(new ModelQuestions(parsed), () -> moments.add(Decisions.of(board.get()))));
        moments.add(Decisions.of(board.get()));
        Deciders.STANDARD.forEach(decider -> decider.decide(board.get(), Resources.of(1, 256L << 20)));
        moments.add(Decisions.of(board.get()));
        return moments;
    }

    /** The decisions come from the deciders with {@code verdictsOnly}, and otherwise from an earlier driver. */
    private Result check(ParsedModel parsed, Decisions known, boolean verdictsOnly, double loss, Random random) {
        TaskRunner runner = new TaskRunner() {
            @Override
            public TaskRun start(byte[] task, CheckOptions options) {
                return count(
                        outcomes.computeIfAbsent(
                                ByteBuffer.wrap(task),
                                _ -> ExchangedClaimsTest.judged(CanonicalTask.decode(task), MOST_STATES)),
                        loss,
                        random);
            }

            @Override
            public boolean hasDeciders() {
                return true;
            }

            @Override
            public TaskRun decide(ParsedModel model, CheckOptions options) {
                return new Run(CompletableFuture.completedFuture(Answer.of(known, Source.PROVED)), Optional.empty());
            }
        };
        VerdictLog log = new VerdictLog() {
            @Override
            public void show(VerdictsSoFar shown, VerdictLog.News news) {}

            @Override
            public List<Decisions> shownEarlier() {
                return verdictsOnly ? List.of() : List.of(known);
            }
        };
        DecidingDriver driver = new DecidingDriver(
                JobLabel.of("model", "job", Duration.ZERO),
                parsed,
                CheckOptions.DEFAULT.withVerdictsOnly(verdictsOnly),
                runner,
                Runnable::run,
                log,
                DecidingDriver.PATIENCE);
        driver.start();
        return driver.result().join();
    }

    /** A task that meets its limit may have its counts, and any of its verdicts. */
    private static TaskRun count(Outcome whole, double loss, Random random) {
        if (random.nextDouble() >= loss) {
            return new Run(CompletableFuture.completedFuture(answer(whole)), Optional.empty());
        }
        boolean knowsTimeLocks = whole.knowsTimeLocks() && random.nextBoolean();
        Outcome part = new Outcome(
                true,
                whole.shares(),
                whole.witnesses().stream()
                        .filter(witness -> knowsTimeLocks || witness.goal().kind() != Goal.Kind.TIME_LOCK)
                        .toList(),
                whole.work(),
                whole.verdicts().stream()
                        .map(verdict -> random.nextBoolean() ? Verdict.UNDECIDED : verdict)
                        .toList(),
                knowsTimeLocks);
        return new Run(
                CompletableFuture.failedFuture(
                        new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "cut off")),
                Optional.of(answer(part)).filter(_ -> random.nextInt(4) > 0));
    }

    private static Answer answer(Outcome outcome) {
        return new Answer(outcome, Source.EXPLORED, List.of());
    }

    /** Each failure of the deciders is a finding, and nothing that they have passed is undecided. */
    private static void assertKeeps(Result.Judged result, Decisions known, ParsedModel parsed, String title) {
        ModelQuestions questions = new ModelQuestions(parsed);
        Board board = new Board(questions);
        known.postTo(board);
        VerdictsSoFar shown = new QuestionNames(questions).summaryOf(board);
        List<Finding> found = Findings.of(result);

        assertThat(shown.findings())
                .as(title)
                .allMatch(name -> found.stream()
                        .anyMatch(one -> one.isCalled(name) || name.equals(one.rule() + " in " + one.configuration())));
        assertThat(result.undecided())
                .as(title)
                .noneMatch(open -> shown.holding().contains(open.name()));
    }
}
