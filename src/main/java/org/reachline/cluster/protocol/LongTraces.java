package org.reachline.cluster.protocol;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.reachline.check.Answer;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.model.Move;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/** Leaves out the longest traces of what is too large for the cluster to pass on or store. All else stays. */
public final class LongTraces {
    private static final String WHY = "the trace is left out, since a result on a cluster may take "
            + (SessionMessage.MAX_CARGO_BYTES >> 20) + " MiB when compressed; a check on one machine gives it";

    private LongTraces() {}

    /** Returns a result without the traces that are over half as large as its largest, or nothing if it has none. */
    static Optional<Result> fewer(Result result) {
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        var _ = map(result, found -> {
            sizes.accept(characters(found));
            return found;
        });
        long largest = sizes.getMax();
        return largest <= 0
                ? Optional.empty()
                : Optional.of(map(
                        result,
                        found -> characters(found) > largest / 2
                                ? new Counterexample(
                                        found.kind(),
                                        found.invariant(),
                                        found.property(),
                                        found.judgedIn(),
                                        found.configuration(),
                                        List.of(),
                                        null,
                                        WHY,
                                        found.unit())
                                : found));
    }

    /** The same for an answer to a task. */
    public static Optional<Answer> fewer(Answer answer) {
        Outcome whole = answer.outcome();
        long largest = sizes(whole).max().orElse(0);
        List<Witness> witnesses = whole.witnesses().stream()
                .map(witness -> size(witness.moves()) > largest / 2 ? witness.withoutMoves() : witness)
                .toList();
        List<Verdict> verdicts = whole.verdicts().stream()
                .map(verdict -> verdict.trace() != null && size(verdict.trace().moves()) > largest / 2
                        ? verdict.withoutMoves()
                        : verdict)
                .toList();
        Outcome shorter = new Outcome(
                whole.complete(), whole.shares(), witnesses, whole.work(), verdicts, whole.knowsTimeLocks());
        return largest == 0 ? Optional.empty() : Optional.of(answer.withOutcome(shorter));
    }

    /** Leaves out the longest traces, until the moves and firings of the rest are no more than {@code most}. */
    static Answer within(Answer answer, long most) {
        return sizes(answer.outcome()).sum() <= most
                ? answer
                : within(fewer(answer).orElseThrow(), most);
    }

    private static LongStream sizes(Outcome outcome) {
        return Stream.concat(
                        outcome.witnesses().stream().map(Witness::moves),
                        outcome.verdicts().stream()
                                .flatMap(verdict -> Stream.ofNullable(verdict.trace()))
                                .map(Verdict.Trace::moves))
                .mapToLong(LongTraces::size);
    }

    private static long size(List<Move> moves) {
        return moves.size() + Move.firings(moves);
    }

    private static long characters(Counterexample found) {
        return found.trace().size()
                + found.trace().stream()
                        .flatMap(entry ->
                                entry.fire() == null ? Stream.ofNullable(entry.switchName()) : entry.fire().stream())
                        .mapToLong(String::length)
                        .sum();
    }

    private static Result map(Result result, UnaryOperator<Counterexample> change) {
        return switch (result) {
            case Result.Complete it ->
                it.with(it.properties().stream().map(one -> map(one, change)).toList(), it.undecided(), it.against())
                        .withConfigurations(it.configurations().stream()
                                .map(one -> map(one, change))
                                .toList());
            case Result.Decided it ->
                it.with(it.properties().stream().map(one -> map(one, change)).toList(), it.undecided(), it.against())
                        .withConfigurations(it.configurations().stream()
                                .map(one -> one.withCounterexamples(one.counterexamples().stream()
                                        .map(change)
                                        .toList()))
                                .toList());
            case Result.Stopped it -> it.showing(change.apply(it.counterexample()), it.verdicts());
            case Result.Unanswered it ->
                it.showing(it.counterexamples().stream().map(change).toList(), it.verdicts());
            case Result.Pending it -> it;
        };
    }

    private static ConfigurationResult map(ConfigurationResult it, UnaryOperator<Counterexample> change) {
        return new ConfigurationResult(
                it.name(),
                it.states(),
                it.edges(),
                it.deadlock(),
                it.deadlockAllowed(),
                it.violated(),
                it.counterexamples().stream().map(change).toList(),
                it.reuse());
    }

    private static PropertyResult map(PropertyResult it, UnaryOperator<Counterexample> change) {
        return it.withPaths(
                it.counterexample() == null ? null : change.apply(it.counterexample()),
                it.further().stream().map(one -> map(one, change)).toList());
    }
}
