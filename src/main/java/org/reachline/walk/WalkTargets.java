package org.reachline.walk;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.property.CtlCheck;

/** Sorts the questions that walks can still help with by how a walk would answer them. Each is known by its number. Immutable. */
final class WalkTargets {
    final ModelQuestions questions;
    final Model model;
    private final List<Question> numbered = new ArrayList<>();

    /** The numbers of the questions that were open when the targets were chosen. */
    private final BitSet open = new BitSet();

    /** By the number of the question. */
    private final List<Subject> subjects = new ArrayList<>();

    /**
     * What a question is about.
     *
     * @param configuration where it is judged, or {@link #EVERYWHERE}
     * @param name is the same in all configurations
     * @param kind is the same for equal stations too
     */
    record Subject(int configuration, String name, String kind) {
        static final int EVERYWHERE = -1;
    }

    /** These are by configuration. Nobody changes them after the constructor. */
    final ListMultimap<Integer, Integer> localQuestions = ArrayListMultimap.create();

    /** States that fail an {@code AG}, and that the marking tells. */
    final ListMultimap<Integer, Sought> badMarkings = ArrayListMultimap.create();

    /** States that fail an {@code AG}, and that only their future tells, as for {@code live}. */
    final ListMultimap<Integer, Sought> badFutures = ArrayListMultimap.create();

    /** States that show an {@code EF} to hold, or a premise to come. */
    final ListMultimap<Integer, Sought> sightings = ArrayListMultimap.create();

    /** Other formulas whose failure one path can show, such as {@code AF}. */
    final ListMultimap<Integer, Integer> pathClaims = ArrayListMultimap.create();

    /** The {@code leads to} properties that are judged there. */
    final ListMultimap<Integer, Integer> waits = ArrayListMultimap.create();

    /** The properties that ask for the largest value of a sum. */
    final List<Integer> bounds = new ArrayList<>();

    /** What the board held, by the number of the question. */
    final Map<Integer, WalkFindings.Failure> earlierFailures = new TreeMap<>();

    /** A state with the formula answers the question. */
    record Sought(int question, StateFormula formula) {}

    WalkTargets(Board board) {
        questions = board.questions();
        model = questions.model();
        Map<String, String> kinds = new HashMap<>();
        for (Question question : questions.all()) {
            int number = numbered.size();
            numbered.add(question);
            open.set(number, board.isOpen(question));
            subjects.add(new Subject(
                    configurationOf(question),
                    nameOf(question),
                    kinds.computeIfAbsent(nameOf(question), StationNames::kindOf)));
            if (board.ruling(question).orElse(null) instanceof Ruling.Failed failure && !failure.traceLeftOut()) {
                earlierFailures.put(
                        number, new WalkFindings.Failure(WalkPath.of(failure.moves()), failure.loop(), null));
            }
            switch (question) {
                case Question.Local local -> {
                    if (board.isOpen(question)) {
                        localQuestions.put(local.configuration(), number);
                    }
                }
                case Question.PropertyHolds(int index) -> {
                    if (isWanted(board, index)) {
                        addClaim(number, questions.claim(index));
                    }
                }
                case Question.NeverTriggered(int index) -> {
                    if (board.isOpen(question)
                            && questions.claim(index) instanceof Claim.Holds holds
                            && isPlain(holds.premise())) {
                        addWhereJudged(sightings, holds, new Sought(number, holds.premise()));
                    }
                }
            }
        }
    }

    private int configurationOf(Question question) {
        if (question instanceof Question.PropertyHolds(int index)) {
            ClaimScope scope = questions.claim(index).scope();
            return scope.isLocal() ? scope.presence().indexOf(ClaimScope.Presence.JUDGED) : Subject.EVERYWHERE;
        }
        return question instanceof Question.Local local ? local.configuration() : Subject.EVERYWHERE;
    }

    private String nameOf(Question question) {
        return switch (question) {
            case Question.InvariantHolds(int where, int index) ->
                model.configurations().get(where).invariants().get(index).name();
            case Question.PropertyHolds(int index) ->
                questions.properties().get(index).name();
            case Question.NoLostEvent(RequiredEvent event) -> event.input();
            default -> question.getClass().getSimpleName();
        };
    }

    Subject subject(int number) {
        return subjects.get(number);
    }

    String kind(int number) {
        return subject(number).kind();
    }

    /** Whether a property is open, or its trigger has not been seen, or it is proved with a bound that no run has met. */
    static boolean isWanted(Board board, int property) {
        Question question = new Question.PropertyHolds(property);
        return board.isOpen(question)
                || board.isOpen(new Question.NeverTriggered(property))
                || (board.ruling(question).orElse(null) instanceof Ruling.Passed proof
                        && ((proof.atMost() != null
                                        && board.largestSeen(property).orElse(0) < proof.atMost())
                                || (proof.atLeast() != null
                                        && board.smallestSeen(property).orElse(Long.MAX_VALUE) > proof.atLeast())));
    }

    /** Returns the configurations in which a property is judged that {@link #isWanted}. */
    BitSet whereWanted(Board board) {
        BitSet configurations = new BitSet();
        IntStream.range(0, questions.properties().size())
                .filter(property -> isWanted(board, property))
                .flatMap(property -> IntStream.range(0, model.configurations().size())
                        .filter(questions.claim(property).scope()::judges))
                .forEach(configurations::set);
        return configurations;
    }

    boolean wasOpen(int number) {
        return open.get(number);
    }

    int size() {
        return numbered.size();
    }

    Question question(int number) {
        return numbered.get(number);
    }

    /** Takes the number of a question that a property holds. */
    int property(int number) {
        return ((Question.PropertyHolds) numbered.get(number)).index();
    }

    Claim claim(int number) {
        return questions.claim(property(number));
    }

    private void addClaim(int number, Claim claim) {
        switch (claim) {
            case Claim.LeadsTo leads -> {
                if (Stream.of(leads.trigger(), leads.response())
                        .allMatch(side -> side instanceof StateFormula.Fires
                                || side instanceof StateFormula.FiresUnless
                                || isPlain(side))) {
                    addWhereJudged(waits, claim, number);
                }
            }
            case Claim.Holds holds -> {
                if (holds.formula() instanceof StateFormula.ExistsUntil(StateFormula through, StateFormula goal)
                        && through.equals(StateFormula.truth())
                        && !claim.scope().isLocal()
                        && (goal instanceof StateFormula.Fires || isPlain(goal))) {
                    addWhereJudged(sightings, claim, new Sought(number, goal));
                } else {
                    addRequirement(number, holds, holds.formula());
                }
            }
            case Claim.Bound _ -> bounds.add(number);
            case Claim.Count _, Claim.Free _ -> {}
        }
    }

    /** The claim fails if this part of its formula does. */
    private void addRequirement(int number, Claim.Holds claim, StateFormula part) {
        if (part instanceof StateFormula.And(List<StateFormula> operands)) {
            operands.forEach(operand -> addRequirement(number, claim, operand));
        } else if (part instanceof StateFormula.Not(StateFormula.ExistsUntil(StateFormula through, StateFormula bad))
                && through.equals(StateFormula.truth())
                && !CtlCheck.hasPath(bad, true)) {
            addWhereJudged(isPlain(bad) ? badMarkings : badFutures, claim, new Sought(number, bad));
        } else if (CtlCheck.hasPath(part, false) || isPlain(part)) {
            addWhereJudged(pathClaims, claim, number);
        }
    }

    private boolean isPlain(StateFormula formula) {
        return WalkSignals.readsOnlyTheMarking(formula, model);
    }

    private <T> void addWhereJudged(ListMultimap<Integer, T> lists, Claim claim, T item) {
        for (int configuration = 0; configuration < model.configurations().size(); configuration++) {
            if (claim.scope().judges(configuration)) {
                lists.put(configuration, item);
            }
        }
    }
}
