package org.reachline.check.job;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Configuration;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.Transition;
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

    final List<Warning> list;

    /** The configurations in which each kind is unjudged. */
    final SetMultimap<Allowance, Integer> unjudged =
            MultimapBuilder.enumKeys(Allowance.class).treeSetValues().build();

    DecidedWarnings(Board board) {
        this.board = board;
        questions = board.questions();
        nets = questions.model().configurations();
        shares = sharesOf(board);
        int[] uncertain = configurations()
                .filter(index -> board.isOpen(new Question.NeverEntered(index)))
                .toArray();
        List<Warning> all =
                new ArrayList<>(Warnings.of(questions.parsed(), shares, _ -> Optional.empty(), notKept(), vacuous()));
        all.removeIf(warning -> warning.kind() == Warning.Kind.ZERO_TIME_CYCLE
                || (uncertain.length > 0 && NEEDING_ENTRIES.contains(warning.kind())));
        List<Warning> cycles = cycles();
        all.addAll(
                (int) all.stream()
                        .filter(warning -> warning.kind() == Warning.Kind.UNCONNECTED_INPUT)
                        .count(),
                cycles);
        list = List.copyOf(all);

        for (int index : uncertain) {
            doubt(Allowance.NEVER_ENTERED, index);
            NEEDING_ENTRIES.forEach(kind -> doubt(kind.allowance(), index));
        }
        doubtOpenQuestions(cycles);
        doubtTriggers();
        doubtTransitions();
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
                board.ruling(new Question.NoSwitchOnlyState(configuration)).orElse(null) instanceof Ruling.Failed);
    }

    private List<UnkeptInstance> notKept() {
        return questions.all().stream()
                .flatMap(question -> question instanceof Question.NothingToKeep keep
                                && failure(keep).isPresent()
                        ? Stream.of(keep.instance())
                        : Stream.empty())
                .toList();
    }

    private List<Boolean> vacuous() {
        return IntStream.range(0, questions.properties().size())
                .mapToObj(index ->
                        isPassed(new Question.NeverTriggered(index)) && isPassed(new Question.PropertyHolds(index)))
                .toList();
    }

    /** A cycle in a net's structure counts only if runs have fired its transitions. */
    private List<Warning> cycles() {
        List<Share> seen = configurations()
                .mapToObj(index -> {
                    BitSet unfired = board.fired(index);
                    unfired.flip(0, nets.get(index).transitions().size());
                    return share(board, index, board.isEntered(index), unfired);
                })
                .toList();
        CycleSample loops =
                index -> failure(new Question.NoZeroTimeCycle(index)).map(DecidedWarnings::transitionsOfLoop);
        return Warnings.of(questions.parsed().withProperties(_ -> false), seen, loops, List.of(), List.of()).stream()
                .filter(warning -> warning.kind() == Warning.Kind.ZERO_TIME_CYCLE)
                .toList();
    }

    private static List<Integer> transitionsOfLoop(Ruling.Failed run) {
        return run.moves().stream()
                .skip(run.loop())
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

    /** A property is warned of only if it is vacuous in all configurations, so one trigger or one failure settles it. */
    private void doubtTriggers() {
        Set<List<String>> meaningful = new HashSet<>();
        Map<Integer, List<String>> open = new TreeMap<>();
        for (int index = 0; index < questions.properties().size(); index++) {
            Property property = questions.properties().get(index);
            List<String> family = List.of(property.name(), property.family());
            Question holds = new Question.PropertyHolds(index);
            Question never = new Question.NeverTriggered(index);
            if (board.ruling(never).orElse(null) instanceof Ruling.Seen
                    || failure(holds).isPresent()) {
                meaningful.add(family);
            } else if (board.isOpen(never) || (isPassed(never) && board.isOpen(holds))) {
                open.put(index, family);
            }
        }
        open.values().removeAll(meaningful);
        open.keySet()
                .forEach(property -> configurations()
                        .filter(questions.claim(property).scope()::judges)
                        .forEach(index -> doubt(Allowance.VACUOUS_PROPERTY, index)));
    }

    /** The same holds for a transition. */
    private void doubtTransitions() {
        Set<List<Object>> fired = new HashSet<>();
        configurations().forEach(index -> board.fired(index).stream().forEach(one -> fired.add(declared(index, one))));
        boolean anyOpen = configurations()
                .filter(index -> !board.isNeverEntered(index))
                .anyMatch(index -> {
                    BitSet never = board.neverFiring(index);
                    return IntStream.range(0, nets.get(index).transitions().size())
                            .anyMatch(one -> !never.get(one) && !fired.contains(declared(index, one)));
                });
        configurations().filter(_ -> anyOpen).forEach(index -> doubt(Allowance.NEVER_FIRES, index));
    }

    private List<Object> declared(int configuration, int index) {
        Transition transition = nets.get(configuration).transitions().get(index);
        return List.of(transition.name(), transition.location());
    }

    private void doubt(Allowance kind, int configuration) {
        if (!questions.allows(kind, configuration) && !board.isNeverEntered(configuration)) {
            unjudged.put(kind, configuration);
        }
    }

    private boolean isPassed(Question question) {
        return board.ruling(question).orElse(null) instanceof Ruling.Passed;
    }

    private Optional<Ruling.Failed> failure(Question question) {
        return board.ruling(question).filter(Ruling.Failed.class::isInstance).map(Ruling.Failed.class::cast);
    }

    private IntStream configurations() {
        return IntStream.range(0, nets.size());
    }
}
