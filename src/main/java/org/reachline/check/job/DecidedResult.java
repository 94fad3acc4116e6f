package org.reachline.check.job;

import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.DecidedConfiguration;
import org.reachline.check.Result;
import org.reachline.check.Reuse;
import org.reachline.check.Source;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.ReactionNames;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.Share;
import org.reachline.model.task.Work;
import org.reachline.platform.concurrent.Interruption;

/** The result of a model whose states are not all counted. Not thread-safe, and the board does not change meanwhile. */
final class DecidedResult {
    private final JobLabel label;
    private final Board board;
    private final Model model;
    private final CountEvidence counted;
    private final Map<Integer, Share> counts;
    private final boolean fromStore;
    private final long savedMillis;

    /** Takes what counts have worded and counted, once their rulings are on the board. */
    DecidedResult(
            JobLabel label,
            Board board,
            CountEvidence counted,
            Map<Integer, Share> counts,
            boolean fromStore,
            long savedMillis) {
        this.counts = board.trustsCounts() ? counts : Map.of();
        this.label = label;
        this.board = board;
        this.counted = counted;
        this.fromStore = fromStore;
        this.savedMillis = savedMillis;
        model = board.questions().model();
    }

    /** Whether a count could decide anything that the model needs to pass, or give a finding its trace. */
    boolean leavesQuestionsOpen() {
        boolean deniesNone = board.questions().parsed().findingRules().denied().isEmpty();
        return new OpenRequirements(board, deniesNone ? KnownWarnings.NONE : warnings(), counted.fairPathSites())
                        .awaitsCount()
                || lacksTraceOfACount();
    }

    /** An earlier driver or check has passed on the verdicts of its count, but not the traces. A focused count may lack some too. */
    private boolean lacksTraceOfACount() {
        ModelQuestions questions = board.questions();
        Supplier<BuiltInProperties> builtIn = Suppliers.memoize(() -> new BuiltInProperties(questions.parsed()));
        return questions.all().stream()
                .filter(question -> board.failure(question)
                        .filter(failure ->
                                failure.traceLeftOut() && failure.foundBy().equals(CountRulings.HOW))
                        .isPresent())
                .filter(new QuestionNames(questions)::hasCounterexample)
                .anyMatch(question -> builtIn.get()
                        .goalOf(question)
                        .filter(counted.found()::containsKey)
                        .isEmpty());
    }

    /** They take a large line a tenth of a second. */
    private KnownWarnings warnings() {
        return Interruption.shielded(() -> DecidedWarnings.of(board));
    }

    Result stoppedAtFirstFinding() {
        Result.Decided all = result("", null, KnownWarnings.NONE);
        return Stream.concat(
                        all.configurations().stream().flatMap(row -> row.findings().stream()),
                        all.propertyFailures().flatMap(failure -> Stream.ofNullable(failure.counterexample())))
                .min(Counterexample.shortestFirst())
                .<Result>map(first -> new Result.Stopped(label.model(), label.job(), first, all.work()))
                .orElseGet(() -> result("the check has stopped at its first finding", null));
    }

    /** @param whyOpen is the cause that each undecided requirement names */
    Result.Decided result(String whyOpen, @Nullable String error) {
        return result(whyOpen, error, warnings());
    }

    private Result.Decided result(String whyOpen, @Nullable String error, KnownWarnings warnings) {
        BuiltInProperties builtIn = Interruption.shielded(
                () -> new BuiltInProperties(board.questions().parsed()));
        WordedAnswers answers = new WordedAnswers(board, builtIn, counted, warnings);
        List<DecidedConfiguration> rows = IntStream.range(
                        0, model.configurations().size())
                .mapToObj(index -> row(index, answers))
                .toList();
        return new Result.Decided(
                label.model(),
                label.job(),
                Result.Decided.anyDeadlock(rows),
                rows,
                new ProofWords(board).addedToAll(answers.properties()),
                answers.open().undecided(_ -> whyOpen, _ -> whyOpen),
                warnings.list(),
                warnings.unjudgedKinds(),
                label.timed(work(rows)),
                error,
                null,
                Map.of(),
                Map.of(),
                null);
    }

    private Work work(List<DecidedConfiguration> rows) {
        return new Work(
                0,
                fromStore
                        ? 0
                        : rows.stream()
                                .mapToLong(row -> row.reuse().rebuilt().size())
                                .sum(),
                fromStore
                        ? 0
                        : rows.stream()
                                .mapToLong(row -> row.reuse().reused().size())
                                .sum(),
                fromStore ? rows.stream().filter(row -> !row.neverEntered()).count() : 0,
                0,
                0,
                savedMillis);
    }

    private DecidedConfiguration row(int index, WordedAnswers answers) {
        Configuration net = model.configurations().get(index);
        Question noDeadlock = new Question.NoDeadlock(index);
        boolean deadlock = board.failure(noDeadlock).isPresent();
        boolean never = board.isNeverEntered(index);
        Share share = counts.get(index);
        BitSet bounded = board.bounded(index);
        return new DecidedConfiguration(
                net.name(),
                share == null ? null : share.states(),
                share == null ? null : share.edges(),
                board.isOpen(new Question.NeverEntered(index)) ? null : Boolean.valueOf(!never),
                board.isOpen(noDeadlock) ? null : Boolean.valueOf(deadlock),
                deadlock && board.questions().allows(Allowance.DEADLOCK, index),
                answers.violatedIn(index),
                answers.counterexamplesIn(index),
                IntStream.range(0, never ? 0 : net.places().size())
                        .filter(place -> !bounded.get(place))
                        .mapToObj(place -> net.places().get(place).name())
                        // A controller's auxiliary places are bounded by the way they are made.
                        .filter(name -> !ReactionNames.isGenerated(name))
                        .toList(),
                never ? Reuse.NEVER_ENTERED : reuse(index));
    }

    private Reuse reuse(int configuration) {
        return fromStore
                ? new Reuse(Source.STORED, List.of(), List.of(), List.of())
                : new Reuse(Source.PROVED, board.reused(configuration), board.rebuilt(configuration), List.of());
    }
}
