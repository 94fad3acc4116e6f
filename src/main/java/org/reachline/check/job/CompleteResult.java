package org.reachline.check.job;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.JobWork;
import org.reachline.check.Result;
import org.reachline.check.Undecided;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.model.Property;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.Share;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.warning.CycleSample;
import org.reachline.semantics.warning.Warnings;

/** The result of a model whose states are all counted. The board has the count's rulings, and trusts them. Not thread-safe. */
final class CompleteResult {
    private final Board board;
    private final ModelQuestions questions;
    private final ParsedModel parsed;
    private final WholeCount count;
    private final BuiltInProperties builtIn;

    CompleteResult(Board board, BuiltInProperties builtIn, WholeCount count) {
        this.board = board;
        this.builtIn = builtIn;
        this.count = count;
        questions = board.questions();
        parsed = questions.parsed();
    }

    /** Returns the result of a count that no other source has added to. */
    static Result.Complete ofCountAlone(WholeCount count, BuiltInProperties builtIn, JobLabel label, JobWork work) {
        Board board = Interruption.shielded(() -> new Board(count.rulings().questions()));
        count.rulings().postTo(board);
        return new CompleteResult(board, builtIn, count).result(label, work);
    }

    Result.Complete result(JobLabel label, JobWork work) {
        // The replays may have used up the time, and the verdicts cannot be given without the warnings.
        KnownWarnings warnings = Interruption.shielded(this::warnings);
        WordedAnswers answers = new WordedAnswers(board, builtIn, count.evidence(), warnings);
        List<Share> shares = count.shares();
        List<ConfigurationResult> rows = IntStream.range(0, shares.size())
                .mapToObj(index -> row(index, answers))
                .toList();
        boolean edgesKnown = shares.stream().allMatch(share -> share.edges() != null);
        return new Result.Complete(
                label.model(),
                label.job(),
                shares.stream().map(Share::states).reduce(BigInteger.ZERO, BigInteger::add),
                edgesKnown ? shares.stream().map(Share::edges).reduce(BigInteger.ZERO, BigInteger::add) : null,
                rows.stream().anyMatch(ConfigurationResult::deadlock),
                rows,
                new ProofWords(board).addedWhere(this::isLeftOpen, answers.properties()),
                Stream.concat(
                                Undecided.ofQuery(parsed.properties()),
                                answers.open().undecided(this::whyOpen, this::whyOpen).stream())
                        .toList(),
                warnings.list(),
                warnings.unjudgedKinds(),
                work,
                null,
                Map.of(),
                Map.of(),
                null);
    }

    private ConfigurationResult row(int index, WordedAnswers answers) {
        boolean deadlock = board.failure(new Question.NoDeadlock(index)).isPresent();
        return new ConfigurationResult(
                parsed.model().configurations().get(index).name(),
                count.shares().get(index).states(),
                count.shares().get(index).edges(),
                deadlock,
                deadlock && questions.allows(Allowance.DEADLOCK, index),
                answers.violatedIn(index),
                answers.counterexamplesIn(index),
                count.reuse().get(index));
    }

    /** A count does not rule on cycles, since it searches only the configurations that would be warned of one. */
    private boolean isLeftOpen(Question question) {
        return question instanceof Question.NoZeroTimeCycle(int where)
                ? count.doubts().containsKey(new UndecidedProperty(Allowance.ZERO_TIME_CYCLE, where))
                : !count.rulings().has(question);
    }

    private KnownWarnings warnings() {
        Triggers triggers = new Triggers(board);
        SetMultimap<Allowance, Integer> unjudged =
                MultimapBuilder.enumKeys(Allowance.class).treeSetValues().build();
        triggers.inDoubt().forEach(index -> unjudged.put(Allowance.VACUOUS_PROPERTY, index));
        count.doubts().keySet().stream()
                .filter(doubt -> doubt.what() == Allowance.ZERO_TIME_CYCLE
                        && board.isOpen(new Question.NoZeroTimeCycle(doubt.configuration())))
                .forEach(doubt -> unjudged.put(doubt.what(), doubt.configuration()));
        CycleSample cycles = new CycleSample() {
            @Override
            public Optional<List<Integer>> cycleIn(int configuration) {
                return count.cycles().cycleIn(configuration).or(() -> DecidedWarnings.loopIn(board, configuration));
            }

            @Override
            public boolean leavesDoubt(int configuration) {
                return count.cycles().leavesDoubt(configuration)
                        && board.isOpen(new Question.NoZeroTimeCycle(configuration));
            }
        };
        return new KnownWarnings(
                Warnings.of(parsed, count.shares(), cycles, count.notKept(), triggers.vacuous()), unjudged);
    }

    private String whyOpen(UndecidedProperty doubt) {
        return count.doubts().getOrDefault(doubt, count.whyClaimsAreOpen());
    }

    private String whyOpen(Property property) {
        return count.whyClaimsAreOpen() + "; "
                + (property.configuration() == null
                                && Allowance.named(property.name()).isEmpty()
                        ? "remove the property"
                        : "write 'allow " + property.title() + "'")
                + " to pass without it";
    }
}
