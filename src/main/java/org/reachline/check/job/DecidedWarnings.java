package org.reachline.check.job;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.decide.IdleTransitions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Configuration;
import org.reachline.model.Move;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.UnkeptInstance;
import org.reachline.model.task.Share;
import org.reachline.semantics.warning.CycleSample;
import org.reachline.semantics.warning.Warning;
import org.reachline.semantics.warning.Warnings;
import org.reachline.semantics.warning.ZeroTimeCycles;

/**
 * The warnings of a model that is not counted. Each is one that a count would give too. A kind of which a count might give more is
 * <i>unjudged</i>.
 */
final class DecidedWarnings {
    /** These are given only of configurations that are entered. */
    private static final Set<Warning.Kind> NEEDING_ENTRIES =
            EnumSet.of(Warning.Kind.NEVER_FIRES, Warning.Kind.VACUOUS_PROPERTY, Warning.Kind.ABSENT_PLACE);

    private final Board board;
    private final ModelQuestions questions;
    private final List<Configuration> nets;

    private final List<Share> shares;

    private final SetMultimap<Allowance, Integer> unjudged =
            MultimapBuilder.enumKeys(Allowance.class).treeSetValues().build();

    private DecidedWarnings(Board board) {
        this.board = board;
        questions = board.questions();
        nets = questions.model().configurations();
        shares = sharesOf(board);
    }

    static KnownWarnings of(Board board) {
        return new DecidedWarnings(board).known();
    }

    private KnownWarnings known() {
        List<Warning> all = new ArrayList<>(warningsOf(shares));
        all.removeIf(warning -> warning.kind() == Warning.Kind.ZERO_TIME_CYCLE);
        int[] uncertain = configurations()
                .filter(index -> board.isOpen(new Question.NeverEntered(index)))
                .toArray();
        IntStream.of(uncertain).forEach(index -> doubt(Allowance.NEVER_ENTERED, index));
        if (uncertain.length > 0) {
            dropThoseThatDependOnEntries(all);
        }
        List<Warning> cycles = cycles();
        all.addAll(
                (int) all.stream()
                        .filter(warning -> warning.kind() == Warning.Kind.UNCONNECTED_INPUT)
                        .count(),
                cycles);
        doubtOpenQuestions(cycles);
        new Triggers(board).inDoubt().forEach(index -> doubt(Allowance.VACUOUS_PROPERTY, index));
        doubtTransitions();
        return new KnownWarnings(List.copyOf(all), unjudged);
    }

    private List<Warning> warningsOf(List<Share> assumed) {
        return Warnings.of(
                questions.parsed(), assumed, _ -> Optional.empty(), notKept(), new Triggers(board).vacuous());
    }

    /**
     * A warning is sure if the model has it both when all uncertain configurations are entered, and when none is. Any other is a doubt
     * in all configurations, since one that allows it can still take it from the others.
     */
    private void dropThoseThatDependOnEntries(List<Warning> ifAllAreEntered) {
        List<Warning> ifNoneIs = warningsOf(configurations()
                .mapToObj(index -> share(board, index, board.isEntered(index), board.neverFiring(index)))
                .toList());
        Set<Warning> unsure = Sets.filter(
                Sets.symmetricDifference(Set.copyOf(ifAllAreEntered), Set.copyOf(ifNoneIs)),
                warning -> NEEDING_ENTRIES.contains(warning.kind()));
        ifAllAreEntered.removeIf(unsure::contains);
        unsure.stream().map(Warning::kind).distinct().forEach(kind -> doubtEverywhere(kind.allowance()));
    }

    /** Returns one for each configuration, with the transitions that are proved never to fire. It has a state unless it is never entered. */
    static List<Share> sharesOf(Board board) {
        return IntStream.range(0, board.questions().model().configurations().size())
                .mapToObj(index -> share(board, index, !board.isNeverEntered(index), board.neverFiring(index)))
                .toList();
    }

    private static Share share(Board board, int configuration, boolean entered, BitSet neverFired) {
        return new Share(
                entered ? BigInteger.ONE : BigInteger.ZERO,
                null,
                neverFired.stream().boxed().toList(),
                board.failure(new Question.NoSwitchOnlyState(configuration)).isPresent());
    }

    private List<UnkeptInstance> notKept() {
        return questions.all().stream()
                .flatMap(question -> question instanceof Question.NothingToKeep keep
                                && board.failure(keep).isPresent()
                        ? Stream.of(keep.instance())
                        : Stream.empty())
                .toList();
    }

    /** A cycle in a net's structure counts only if runs have fired its transitions, or one that has lost its moves has shown a cycle. */
    private List<Warning> cycles() {
        List<Share> seen = configurations()
                .mapToObj(index -> {
                    if (board.failure(new Question.NoZeroTimeCycle(index))
                            .filter(Ruling.Failed::traceLeftOut)
                            .isPresent()) {
                        return shares.get(index);
                    }
                    BitSet unfired = board.fired(index);
                    unfired.flip(0, nets.get(index).transitions().size());
                    return share(board, index, board.isEntered(index), unfired);
                })
                .toList();
        CycleSample loops = index -> loopIn(board, index);
        return Warnings.of(questions.parsed().withProperties(_ -> false), seen, loops, List.of(), List.of()).stream()
                .filter(warning -> warning.kind() == Warning.Kind.ZERO_TIME_CYCLE)
                .toList();
    }

    /** Answers as a {@link CycleSample} does. */
    static Optional<List<Integer>> loopIn(Board board, int configuration) {
        return board.failure(new Question.NoZeroTimeCycle(configuration)).map(DecidedWarnings::transitionsOfLoop);
    }

    private static List<Integer> transitionsOfLoop(Ruling.Failed run) {
        return run.moves().stream()
                .skip(Math.max(0, run.loop()))
                .flatMap(move -> ((Move.Fire) move).transitions().stream())
                .distinct()
                .toList();
    }

    private void doubtOpenQuestions(List<Warning> cycles) {
        Set<String> cycling = cycles.stream()
                .flatMap(warning -> warning.subjects().stream())
                .flatMap(subject -> Stream.ofNullable(subject.configuration()))
                .collect(Collectors.toSet());
        for (Question question : board.open()) {
            switch (question) {
                case Question.NoSwitchOnlyState(int index)
                when questions.model().switches().stream().anyMatch(change -> change.source() == index) ->
                    doubt(Allowance.SWITCH_ONLY, index);
                case Question.NothingToKeep keep -> doubt(Allowance.NOT_KEPT, keep.configuration());
                case Question.NoZeroTimeCycle(int index)
                when !cycling.contains(nets.get(index).name())
                        && ZeroTimeCycles.mayOccur(questions.model(), index, shares.get(index)) ->
                    doubt(Allowance.ZERO_TIME_CYCLE, index);
                default -> {}
            }
        }
    }

    private void doubtTransitions() {
        if (!new IdleTransitions(board).inDoubt().isEmpty() || !board.trustsDeciders()) {
            doubtEverywhere(Allowance.NEVER_FIRES);
        }
    }

    private void doubtEverywhere(Allowance kind) {
        configurations().forEach(index -> doubt(kind, index));
    }

    private void doubt(Allowance kind, int configuration) {
        if (!questions.allows(kind, configuration) && !board.isNeverEntered(configuration)) {
            unjudged.put(kind, configuration);
        }
    }

    private IntStream configurations() {
        return IntStream.range(0, nets.size());
    }
}
