package org.reachline.check.job;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.decide.Witnesses;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/**
 * Words the rulings of a board, for a result with counts or without. The board alone says what holds, what fails and what is open. A
 * count's evidence comes before that of a decider, unless it lacks the trace. Not thread-safe, and the board does not change meanwhile.
 */
final class WordedAnswers {
    private final Board board;
    private final ModelQuestions questions;
    private final Model model;
    private final CountEvidence counted;
    private final ListMultimap<Integer, Counterexample> byConfiguration = ArrayListMultimap.create();
    private final List<PropertyResult> properties;
    private final OpenRequirements open;

    WordedAnswers(Board board, BuiltInProperties builtIn, CountEvidence counted, KnownWarnings warnings) {
        this.board = board;
        this.counted = counted;
        questions = board.questions();
        model = questions.model();
        open = new OpenRequirements(board, warnings, counted.fairPathSites());

        // All traces ask for room before the first hears.
        TraceRoom room = counted.room().rest();
        OwnProperties own = ownProperties(room);
        Supplier<List<PropertyResult>> losses = LostEvents.failures(model, lostEvents(), room);
        Map<Goal, Counterexample> found = counterexamples(builtIn, room);
        found.forEach((goal, path) -> {
            if (path.kind() != Counterexample.Kind.PROPERTY) {
                byConfiguration.put(goal.configuration(), path);
            }
        });
        properties = Stream.concat(
                        new PropertyVerdicts(questions.parsed(), builtIn, DecidedWarnings.sharesOf(board), found)
                                        .judge(
                                                warnings.list(),
                                                Stream.concat(counted.losses().stream(), losses.get().stream())
                                                        .toList(),
                                                open.doubts())
                                        .stream(),
                        withCounted(own.results(perhapsEntered())).stream())
                .toList();
    }

    /** Returns the verdicts on the built-in properties, on the denied kinds of warning, and on the model's own properties. */
    List<PropertyResult> properties() {
        return properties;
    }

    OpenRequirements open() {
        return open;
    }

    /** Returns that of the deadlock, and then those of the violated invariants by name. */
    List<Counterexample> counterexamplesIn(int configuration) {
        return byConfiguration.get(configuration).stream()
                .sorted(Comparator.comparing(path -> Objects.requireNonNullElse(path.invariant(), "")))
                .toList();
    }

    List<String> violatedIn(int configuration) {
        return counterexamplesIn(configuration).stream()
                .flatMap(path -> Stream.ofNullable(path.invariant()))
                .toList();
    }

    private Set<String> perhapsEntered() {
        return IntStream.range(0, model.configurations().size())
                .filter(index -> !board.isNeverEntered(index))
                .mapToObj(index -> model.configurations().get(index).name())
                .collect(Collectors.toSet());
    }

    private Map<Goal, Counterexample> counterexamples(BuiltInProperties builtIn, TraceRoom room) {
        List<Witness> witnesses = new ArrayList<>();
        for (Question question : questions.all()) {
            board.failure(question)
                    .ifPresent(failure -> builtIn.goalOf(question)
                            .filter(goal -> addsTo(counted.found().get(goal), failure))
                            .ifPresent(goal -> witnesses.add(
                                    new Witness(goal, model.initial(), failure.moves(), failure.path()))));
        }
        Map<Goal, Counterexample> found = new TreeMap<>(Comparator.comparingInt(Goal::configuration)
                .thenComparing(Goal::kind)
                .thenComparingInt(Goal::index));
        found.putAll(counted.found());
        if (!witnesses.isEmpty()) {
            new Counterexamples(new Witnesses(builtIn.watchedModel(), board.interpreter()), builtIn, new Routes(model))
                    .of(witnesses, room)
                    .forEach((goal, path) ->
                            found.merge(goal, path, BinaryOperator.minBy(Counterexample.shortestFirst())));
        }
        return found;
    }

    private static boolean addsTo(@Nullable Counterexample ofCount, Ruling.Failed failure) {
        return ofCount == null || (ofCount.traceLeftOut() != null && !failure.traceLeftOut());
    }

    private List<LostEvents.Loss> lostEvents() {
        List<LostEvents.Loss> losses = new ArrayList<>();
        for (Question question : questions.all()) {
            if (question instanceof Question.NoLostEvent(RequiredEvent event)
                    && !counted.lostEvents().contains(event)) {
                board.failure(question)
                        .ifPresent(failure -> losses.add(new LostEvents.Loss(event, Trace.of(failure, model))));
            }
        }
        return losses;
    }

    /** Takes those that the count has not worded, or whose traces it lacks. */
    private OwnProperties ownProperties(TraceRoom room) {
        List<Verdict> verdicts = new ArrayList<>();
        Map<Integer, Integer> ends = new HashMap<>();
        for (int index = 0; index < questions.properties().size(); index++) {
            Property property = questions.properties().get(index);
            PropertyResult ofCount = ofCount(index);
            Verdict verdict = Verdict.UNDECIDED;
            switch (board.ruling(new Question.PropertyHolds(index)).orElse(null)) {
                case Ruling.Passed proof when ofCount == null -> verdict = verdict(index, proof);
                case Ruling.Failed failure
                when addsTo(ofCount == null ? null : ofCount.counterexample(), failure)
                        && !FairPathSites.tellOf(property, failure, model, counted.fairPathSites()) -> {
                    verdict = new Verdict(false, null, null, failure.trace(model));
                    if (failure.endsIn() != null) {
                        ends.put(index, failure.endsIn());
                    }
                }
                case null, default -> {}
            }
            verdicts.add(verdict);
        }
        return new OwnProperties(model, questions.properties(), verdicts, ends, room, false);
    }

    /** Returns the count's words for a property, if the board has the same verdict. */
    private @Nullable PropertyResult ofCount(int property) {
        PropertyResult result = counted.properties().get(property);
        Ruling ruling = board.ruling(new Question.PropertyHolds(property)).orElse(null);
        return result != null && ruling != null && result.holds() == (ruling instanceof Ruling.Passed) ? result : null;
    }

    /** A bound is the value only if a real run has met it. */
    private Verdict verdict(int property, Ruling.Passed proof) {
        return new Verdict(
                true,
                ifMet(proof.atMost(), board.largestSeen(property)),
                questions.hasLeast(property) ? ifMet(proof.atLeast(), board.smallestSeen(property)) : null,
                null);
    }

    private static @Nullable BigInteger ifMet(@Nullable Long bound, OptionalLong seen) {
        return bound != null && seen.equals(OptionalLong.of(bound)) ? BigInteger.valueOf(bound) : null;
    }

    private List<PropertyResult> withCounted(Map<Integer, PropertyResult> ofBoard) {
        SortedMap<Integer, PropertyResult> all = new TreeMap<>(ofBoard);
        for (int index : counted.properties().keySet()) {
            PropertyResult ofCount = ofCount(index);
            if (ofCount != null) {
                all.merge(index, ofCount, (traced, own) -> own.withPaths(traced.counterexample(), own.further()));
            }
        }
        return FairPathSites.joined(
                Stream.concat(all.values().stream(), counted.fairPathSites().stream())
                        .toList(),
                model,
                !open.includesFairPaths());
    }
}
